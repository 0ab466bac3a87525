# A reload after a drop expired uncounted

**Found** by a model that tested the fixes of queries. A rollup was cleared, its table dropped and loaded again, and the same rollup and retention were set. The 144 new points were then in no table.

**Cause.** The drop froze the rollup's windows, a cleared rollup refuses no write, and retention does not wait for a frozen window.

**Fix.** Setting that rollup again is refused. To thaw the windows would let a change of policy take a rollup's rows. The check is before the log, so it holds at every level.

**Left.** A write that lands between the check and the order is not seen. `wholeUntil` stops there.

**Test.** `TestADroppedTableDoesNotAnswerFromItsRollup`.
