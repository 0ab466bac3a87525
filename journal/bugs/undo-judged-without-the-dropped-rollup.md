# An undo was judged without the rollup that it brought back

**Found** by a tester (a model): `undo-leaves-a-delete-waiting-for-a-cleared-rollup`. The fixer found the twin by reading.

**How it showed.** The rollup showed erased points, and the erasure never finished. In the twin, the undo of a rollup's setting together with its drop destroyed the only record of its points at once.

**Cause.** The checks looked at the table's present rollup, and a dropped table has none.

**Fix.** They look at the one that the drop has kept.

**Cost.** The drop must be undone first, as the refusal says.

**A lead that was wrong.** By reading, the undo of a dropped rollup that had been set again could put a lost object in place of sound rows. But it makes each window again that the new rollup had made (`TestTheUndoOfADropRemakesEachWindowThatTheNewRollupHadMade`, which passed before too).

**Test.** `TestNoUndoLeavesADeleteWaitingForAClearedRollup`, `TestNoUndoDestroysTheOnlyRecordThatADropHides`.
