# The upgrade misses a correction whose window only an upper rollup still has

**Found** by a tester (a model), on real processes, in 4 runs of 4. Release `13e2537` gives the same answer.

**How it shows.** At level 5 a table is rolled up into minutes, and those into hours. The first rollup is cleared, and a point is corrected from 1 to 5. The raw point and its minute expire. After `upgrade finish`, InfluxQL on the raw table gives 1. It refuses if the minute has not expired, or if all of this happens at level 6.

**Cause.** `recallMissed`, [the raise's search for such windows](upgrade-misses-a-write-under-a-cleared-rollup.md), looks only among the rows that the cleared rollup still shows. The rollup above was never cleared, so it is not searched.

**Test.** `TestTheRaiseRecallsAMissedWriteWhoseWindowRemainsOnlyInTheUpperRollup` is expected to fail.
