# The upgrade missed a correction that a cleared rollup had not counted

**Found** by a tester (a model), on real processes.

**How it showed.** At level 5 a point was rolled up, the rollup was cleared, and the point was corrected and expired. After `upgrade finish`, InfluxQL on the raw table gave the overwritten value.

**Cause.** Level 6 marks such a window as it freezes. The raise to it recalled only deletes and drops.

**Fix.** The raise also marks the windows that are frozen and not whole, in each rollup that is cleared or whose source has a remembered order to clear one.
To mark them in every rollup would have refused queries of windows that only lack points, as after a restore.

**Cost.** In those rollups, a window that is short for another reason is refused too, until an operator vouches for it.

**Left.** A rollup that was set again is missed once the order that cleared it is forgotten, after 10,000 more. `TestTheRaiseRecallsAMissedWriteThoughTheClearIsForgotten` is expected to fail.

**Test.** `TestTheRaiseRecallsAWriteThatAClearedRollupMissed`. No tester has tried the fix.
