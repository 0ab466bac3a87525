# Below level 3, a repeated delete missed a window that the restore had frozen

**Found** by `TestManyRestores`, at seed 56,000,494.

**How it showed.** At level 1, a delete had emptied a rollup's window, and its raw objects had gone. After a restore from before the delete, the window counted the erased points again, and the delete was listed as applied.

**Cause.** The restore freezes a window whose raw files are missing, and then repeats the delete. Below level 3 that reaches no frozen window. Only a delete of a later level was ordered on the rollups too.

**Fix.** The restore orders the delete on the windows that it has frozen itself. It spares a rollup that had been cleared by then, and any window that a retention or an earlier restore may have frozen before the delete,
since those kept their rows. It names the rollup if it spares such a window, or if the delete cuts one or is of a shard, as nothing can make that again.

**Twins.** A backup that came between a delete and the remaking of its windows had them frozen with the erased rows. And a delete of level 3 or later that only a receipt told of did not list its rollups, so it reached no frozen window on the way back.

**Cost.** No old level records whether a rollup keeps tags, so a delete by tag that is taken to such a window comes with a caveat.

## A delete that the backup had obeyed

A rollup of a rollup that was made from erased rows was listed here as a suspicion. A model reproduced it with the released program's state, and found it wider: since restores raise their source first, even the first tier kept the erased rows, and nothing named them.

**Cause.** The backup came after the delete had finished in the raw table, and before the windows were made again. The restore lacked a raw file, and froze them.

**Fix.** For each delete that such a source remembers, the restore orders it on the first tier's windows that still waited for it and now freeze. From there it reaches the tiers above.
If the tier has a newer file there, or the delete was of a shard, the windows may count points that it did not erase. They then stay, and the restore names them.

**Cost.** None. A delete that the source no longer remembers is not found.

**Test.** `TestARestoreCarriesAnOldDeleteIntoTheWindowsThatItFreezes`.
