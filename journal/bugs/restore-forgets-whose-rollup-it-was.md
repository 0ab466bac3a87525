# After a restore, a delete on a rollup was no longer tied to its raw table

**Found** by a tester (a model), on real processes, as gaps in [an earlier fix](erased-after-a-drop-return-by-adoption.md).

**How it showed.** A series was deleted from a rollup, and a restore went back to before that rollup was set. After a drop of either table, `backups copy` and `adopt` brought all 50 points back with no warning.

**Cause.** With no rollup to take it, the delete stands, and has an order but no erasure. A drop ends the standing delete, and the order did not say which tables were below.

**Fix.** From level 6 the order of a standing delete names those tables and the window, as an erasure does. Level 5 is frozen, so `TestACopyRepeatsADeleteThatStoodUntilADropAtLevel5` is expected to fail.

**The originals.** A restore picked the originals to remember by the erasures of the history that it ends, and so missed two kinds of delete. An erasure from below level 6 whose rollup was dropped names no raw table, and a standing delete has no erasure, so a second restore missed it.
The restore has worked out each delete's chain for its report, and now picks by those too. The repeated delete then waits for such an original, and bars its adoption.

**Tests.** `TestACopyRepeatsADeleteThatStoodUntilADrop`, `TestARestoreRemembersTheOriginalsBelowADroppedRollup` and `TestASecondRestoreRemembersTheOriginalsUnderAStandingDelete`.
`TestRowsThatALostHistoryErasedFromADroppedRollupDoNotReturnAtLevel5` and `TestRowsUnderAStandingDeleteDoNotReturnAfterASecondRestore` were expected failures. They run no real restore, so they now hand on the chain themselves. No tester has tried the fixes.

**Since.** A delete now [records what it took](../delete-records.md), and the raise to level 7 does so for older ones. One that may have stood until a drop refuses the copy.
