# Copies and restores guessed whether a delete had named a rollup

**Found** by a tester (a model), on real processes. The case of the copy was a regression of [an earlier fix](copy-misses-a-delete-on-its-rollup.md). Release 13e2537 has those of the restore.

**How it showed.**

- A rollup was set into a wrong name and cleared while empty, and that name became a raw table. A delete on it took 90 of 180 points out of the copy of the unrelated table.
- A series was deleted from a rollup, which was then cleared and lost its last row. A restore from a backup listed the delete, and all 90 points were back.
- After the first history and a drop, a restore told the operator to erase rows that nobody had deleted.

**Cause.** A cleared rollup is forgotten, with no order, once it has no rows. The copy took such a link to last until a drop. The restore took it to have lasted only if it was still there, or its table was dropped later.

**Fix.** From level 6 a delete's record names the tables below its rollup, so an empty list shows a raw table. Both now go by that. The order's stamp tells that it is of level 6.
For an older delete they follow the orders that clear a rollup too. One from before the clear was surely on the rollup. For one after it, the copy refuses unless the link is still there.

**Cost.** Below level 6, a copy is also refused after a delete on a cleared rollup that has since gone, which it used to repeat. The operator must name the delete, and repeat it on the copy.

**Left.** A restore still guesses about a delete from below level 6 that came after the clear. To refuse would block a recovery. `TestARestoreRepeatsADeleteFromAClearedRollupThatWasThenForgottenAtLevel5` is expected to fail.

**Tests.** `TestACopyRepeatsNoDeleteFromAFormerTargetOfARollup`, `TestACopyAsksAboutAnOldDeleteFromWhatMayHaveBeenARollup`, `TestARestoreRepeatsADeleteFromARollupThatWasThenForgotten` and `TestARestoreTakesADeleteFromAFormerTargetForNoRollups`. No tester has tried the fix.

**Since.** A delete now [records what it took](../delete-records.md), and the raise to level 7 does so for older ones. A restore that cannot tell names the delete as not applied.
