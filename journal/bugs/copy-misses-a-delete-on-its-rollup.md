# The copy of a raw table missed a later delete on its rollup

**Found** by a tester (a model), by reading. Another model reproduced it on real processes.

**How it showed.** After a backup, the raw rows expired, and one of two turbines was deleted from the rollup, which then counted 90 points. The raw table's copy from that backup had all 180, and the command named no delete.

**Cause.** `CopySource.LaterDeletes` took only the deletes on the copied table and on those that it is made from.

**Fix.** It also takes the deletes on each table that was rolled up from the copied one when they were ordered. The links come from the present state, the orders that it remembers, and the deletes that stand after a restore. Such a delete takes its own range, or all of the rollup's windows if it was widened. The command lists it, and `--undo INDEX` leaves it out.
To refuse would have stopped copies of ranges that the delete does not touch.

**Cost.** Whoever deleted from a rollup only to make room must now name that delete to get the raw rows back. A restore keeps such raw rows, but it says so, and their retention takes them again. A copy has no retention.

**A rollup that has gone.** An erasure did not record its table's links. They were lost once the rollup was dropped and the order that set it was forgotten, after 10,000 more. From level 6 it records them, and `TestACopyRepeatsADeleteFromADroppedRollupWhoseOrderIsForgotten` passes.

**Left.** A delete from below level 6 has no such record. `TestACopyRepeatsADeleteFromADroppedRollupWhoseOrderIsForgottenAtLevel5` is expected to fail. To refuse there would refuse for the deletes of any dropped table.

**Tests.** `TestACopyOfARawTableRepeatsADeleteFromItsRollup`, which was an expected failure, `TestACopyOfARawTableRepeatsADeleteThatStandsAboveIt` and `TestACopyRepeatsNoDeleteFromATableThatWasNotAboveIt`.

**Since.** A delete now [records what it took](../delete-records.md), and the raise to level 7 does so for older ones. Where nothing shows whose rollup it was, the copy is refused.
