# Below level 3, a repeated delete missed a window that the restore had frozen

**Found** by `TestManyRestores`, at seed 56,000,494.

**How it showed.** At level 1, a delete had emptied a rollup's window, and its raw objects had gone. After a restore from before the delete, the window counted the erased points again, and the delete was listed as applied.

**Cause.** The restore freezes a window whose raw files are missing, and then repeats the delete. Below level 3 that reaches no frozen window. Only a delete of a later level was ordered on the rollups too.

**Fix.** The restore orders the delete on the windows that it has frozen itself. It spares a rollup that had been cleared by then, and any window that a retention or an earlier restore may have frozen before the delete,
since those kept their rows. It names the rollup if it spares such a window, or if the delete cuts one or is of a shard, as nothing can make that again.

**Twins.** A backup that came between a delete and the remaking of its windows had them frozen with the erased rows. And a delete of level 3 or later that only a receipt told of did not list its rollups, so it reached no frozen window on the way back.

**Cost.** No old level records whether a rollup keeps tags, so a delete by tag that is taken to such a window comes with a caveat.

**What is left.** If the backup has a newer file of the window that was still made from erased rows, as a rollup of a rollup can for a moment, nothing tells it from one that was made after the delete. It stays, and is not named.

**Tests.** `TestBelowLevel3ARepeatedDeleteReachesAWindowThatTheRestoreFroze` plays the seed. The others are in `internal/storage/recovery/frozen_test.go`.
