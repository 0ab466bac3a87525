# The upgrade missed a correction that a cleared rollup had not counted

**Found** by a tester (a model), on real processes.

**How it showed.** At level 5 a point was rolled up, the rollup was cleared, and the point was corrected and expired. After `upgrade finish`, InfluxQL on the raw table gave the overwritten value.

**Cause.** Level 6 marks such a window as it freezes. The raise to it recalled only deletes and drops.

**Fix.** The raise also marks the windows that are frozen and not whole, in each rollup that is cleared or whose source has a remembered order to clear one.
To mark them in every rollup would have refused queries of windows that only lack points, as after a restore.

**Cost.** In those rollups, a window that is short for another reason is refused too, until an operator vouches for it.

**Second fix.** A rollup that was set again was missed once the order that cleared it was forgotten, after 10,000 more. So was a kept window, after 100,000 more deletes.
The raise to level 7 counts the orders that have no stamp of level 6, and so knows whether any can have been forgotten by the raise to 6. If so it marks the frozen windows that are not whole, and if deletes are forgotten too, all frozen ones.
To mark all of them after only 10,000 orders was weighed. That would refuse the whole history of any cluster with a daily routine of deletes, though those are still remembered.

**Test.** `TestTheRaiseRecallsAWriteThatAClearedRollupMissed`, `TestTheRaiseRecallsAMissedWriteThoughTheClearIsForgotten`, `TestAKeptWindowIsSurplusThoughItsDeleteIsForgotten`. No tester has tried the fix.
