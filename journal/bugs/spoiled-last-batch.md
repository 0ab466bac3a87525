# A second power cut could spoil an acknowledged batch

**Found** by a model that read the code. Another showed it on a simulated disk.

**How it showed.** A power cut lost the mark of the last batch. A second came as the log opened, and the batch was then dropped as torn. Writers that share their power could all lose it together.

**Cause.** Opening wrote that batch again in place, in case an earlier sync had failed.

**Fix.** It writes a copy of the segment, and renames that. Only a disk with no room for a copy still writes in place.

**Cost.** After a power cut, one copy of the last segment, usually under 16 MiB, and one sync of the directory.

**The rest.** The disk itself may spoil that batch after the first cut, and a write that is cut off can leave the same bytes. With that on two of three disks, and the third writer slow to return, the simulator lost a saved change.
One disk cannot decide it, so the peers do.

| Tried | What came of it |
|---|---|
| Sync the mark before the batch is acknowledged | It was built, and ends the bug. But each batch takes two syncs, and failovers on slow disks took 10.6, 12.2 and 27.2 s, where P4 allows 10, 10 and 13.5. It was taken out. |
| Call any spoiled last batch damage | A plain power cut on all writers could then leave a majority damaged. Not built. |
| Let the writer count itself as an old disk | Every restarted writer does so already, so one such disk costs no saved change. |
| Let such a writer count toward no quorum until a sound majority leads | Argued. One spoiled log and one writer down would then stop three writers, which one old disk does not. |
| Doubt a torn batch too | Argued. It would cover a blanked batch, but after an ordinary power cut a majority would often wait for a writer that is down. |
| **A writer with a spoiled log counts no other such log, unless every voter has answered** | Chosen. It adds two conditions to the rule for restarts, and no sync to a batch. |

The first design kept the doubt only in memory. But opening the log cuts the batch off, so a second restart forgot it. An empty file now keeps it, which earlier builds ignore.

**Cost.** If two of three logs are spoiled and the third writer is lost for good, the cluster must be restored, though the batch may never have been saved.
If every copy is spoiled and nothing in the bucket names the batch, the cluster goes on without it. Each writer logs a warning then, and `status` says nothing.

**Tests.** `TestASecondPowerCutSpoilsNoSyncedBatch`, `TestASpoiledLastBatchIsADoubtAfterAPowerCut`, and the scripts in `spoiled_test.go` of package `voter`. Those catch three planted bugs: no doubt, a doubt that a restart forgets, and spoiled logs that count toward the floor.
