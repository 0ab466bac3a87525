# A second power cut could spoil an acknowledged batch

**Found** by a model that read the code. Another showed it on a simulated disk.

**How it showed.** A power cut lost the mark of the last batch. A second came as the log opened, and the batch was then dropped as torn. Writers that share their power could all lose it together.

**Cause.** Opening wrote that batch again in place, in case an earlier sync had failed.

**Fix.** It writes a copy of the segment, and renames that. Only a disk with no room for a copy still writes in place.

**Cost.** After a power cut, one copy of the last segment, usually under 16 MiB, and one sync of the directory.

**Left open.** The disk itself may spoil that batch after the first cut. A torn write can leave the same bytes.

| Tried | What came of it |
|---|---|
| Sync the mark before the batch is acknowledged | It was built, and ends the bug. But each batch takes two syncs, and failovers on slow disks took 10.6, 12.2 and 27.2 s, where P4 allows 10, 10 and 13.5. It was taken out. |
| Call any spoiled last batch damage | A plain power cut on all writers could then leave a majority damaged. Not built. |
| Let the writer count itself as an old disk | Every restarted writer does so already, so one such disk costs no saved change. |

**Tests.** `TestASecondPowerCutSpoilsNoSyncedBatch`. `TestASpoiledLastBatchIsDamageAfterAPowerCut` is expected to fail.
