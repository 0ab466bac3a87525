# The upgrade missed a correction whose window only an upper rollup still had

**Found** by a tester (a model), on real processes, in 4 runs of 4. Release `13e2537` gives the same answer.

**How it showed.** At level 5 a table is rolled up into minutes, and those into hours. The first rollup is cleared, and a point is corrected from 1 to 5. The raw point and its minute expire. After `upgrade finish`, InfluxQL on the raw table gave 1. It refused if the minute had not expired, or if all of this happened at level 6.

**Cause.** `recallMissed`, [the raise's search for such windows](upgrade-misses-a-write-under-a-cleared-rollup.md), looked only among the rows that the cleared rollup still showed. The rollup above was never cleared, so it was not searched.

**Wrong guess.** Searching the cleared rollup over the span of the upper one's rows changed nothing, in the test or on real processes. A window that its own retention has taken does not count as short.

**Fix.** The raise searches each rollup above such a one too, by that rollup's own rows and short windows. It only marks windows, and deletes nothing.

**Cost.** In those upper rollups, a frozen window that is short for another reason is refused too, until an operator vouches for it.

**Test.** `TestTheRaiseRecallsAMissedWriteWhoseWindowRemainsOnlyInTheUpperRollup` failed without it, and `TestTheRaiseDoubtsNoUpperWindowThatAClearedRollupHadFinished` guards the other side. The tester's script now gets a refusal, also with the rollup set again. Without the correction it still gets its answer. No tester has tried the fix.
