# After a restore, a delete on a rollup was no longer tied to its raw table

**Found** by a tester (a model), on real processes, as gaps in [an earlier fix](erased-after-a-drop-return-by-adoption.md).

**How it showed.** A series was deleted from a rollup, and a restore went back to before that rollup was set. After a drop of either table, `backups copy` and `adopt` brought all 50 points back with no warning.

**Cause.** With no rollup to take it, the delete stands, and has an order but no erasure. A drop ends the standing delete, and the order did not say which tables were below.

**Fix.** From level 6 the order of a standing delete names those tables and the window, as an erasure does. Level 5 is frozen, so `TestACopyRepeatsADeleteThatStoodUntilADropAtLevel5` is expected to fail.

**Left.** A restore picks the originals to remember by the erasures of the history that it ends. There was no time for an attempt at either of these:

- An erasure from below level 6 whose rollup was dropped names no raw table (`TestRowsThatALostHistoryErasedFromADroppedRollupDoNotReturnAtLevel5`).
- A standing delete has no erasure, so a second restore misses it (`TestRowsUnderAStandingDeleteDoNotReturnAfterASecondRestore`).

The restore has worked out each delete's chain in its report, so a fix would hand that to `InheritHolds`.

**Test.** `TestACopyRepeatsADeleteThatStoodUntilADrop`. No tester has tried the fix.
