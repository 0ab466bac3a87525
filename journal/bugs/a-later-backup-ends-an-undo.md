# Restoring a backup from after an undone delete erased its rows again

**Found** by `TestManyRestores`, at seed 9101927. Seed 9303106 has the same steps with a delete.

**How it showed.** A restore undid a drop. Before `take-back`, a backup from just after the drop was restored. The dropped points never came back, and nothing said so.

**Cause.** The second source has obeyed the delete. It has the objects as tombstones, or as files with the delete pending, so they were not unlisted and `take-back` did not see them.
The same went for a source that had obeyed an earlier restore's repeat of the delete, and for a rollup's files.

**Fix.** The delete stays marked as undone, and those objects are reported as unlisted, with the rank that the source, the newest checkpoint or the last report gives them.
The restored state goes on to bury them, so the restore lists their keys in `restores/EPOCH.wanted`. While the sweep is held, a collection spares those as it does orphans, and the sweep finds them later.
A rollup's windows are taken back from the newest checkpoint if that has never obeyed the delete.

**Weighed.** To take the delete out of the restored state would have to reverse what it did to rollups, and to a dropped table's policies. To mark the tombstones as orphans
would miss the files that have yet to be buried, and all below level 3.

**What is left.** Below level 4, an object that no state lists any more has a counted rank, as after any undo, and is named. The rows return with `take-back`, and not before.

**Cost.** In a restored cluster whose sweep is held, each leader reads one more object before its first collection.

**Tests.** `TestAnUndoOutlastsARestoreOfABackupFromAfterTheDelete` and its two neighbours, `TestAnUndoneDeletesObjectsOutlastTheirGraceUntilTheSweepIsReleased`, `TestKnownRestores`,
and `TestManyUndos`, of whose seeds one in twenty failed before the fix.
