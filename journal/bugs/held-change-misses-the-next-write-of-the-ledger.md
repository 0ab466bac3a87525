# A change that was held back missed the next write of the ledger

**Found** when an unrelated change to the probe of the store drew other times in `TestASlowBucketVouchesForARestartedWriter`. A change took 4.69 s, where two calls take 4.5 s at most.

**Cause.** In a bare majority, a leader holds changes back once a write of the ledger has taken a second, so that it can still refuse them. When that write ended, the leader appended its next reading of the clock, and then those changes.
The followers acknowledged the reading a millisecond sooner, and the next write began with only that. So such a change waited for three writes. With calls of exactly 1.5 s it took 3.3 to 3.5 s in each of 8 seeds.

**Fix.** After a write that took over a second, the next waits up to 15 ms for the rest of the log to be acknowledged. No write on a quicker bucket waits. The test's limit and seed are unchanged.

**Test.** `TestAChangeWaitsForTwoWritesOfASlowLedgerAtMost`.
