# A sole writer or a bare majority confirmed no read on a slow bucket

**Found** by a tester (a model): `sole-writer-on-a-slow-bucket-confirms-no-read`. The third release does not have it.

**How it showed.** With 1.2 s for each request to the bucket, points were saved, and every linearizable read was refused for lack of a majority. So were `backup` and `delete`, which begin with one.

**Cause.** Such a read has come to need a look at the ledger that began after it, which takes up to two calls. It was still given up after a fixed 1.5 s.

**Fix.** A bare majority that has a leader and a working bucket gives a read six of its usual calls, and names the bucket if it refuses. The service's own limit of 1.9 s yields to that, for a read that would otherwise be refused.

**Cost.** If a bucket that was slow already then hangs, the refusal can take 6 s. Calls of over about 3 s still confirm no read.

**Tests.** `TestReadsAreConfirmedThroughASlowBucket`, `TestOnlyAReadThatNeedsItAndHasALeaderWaitsLongForItsConfirmation`, `TestAReadIsRefusedInTimeWhenTheBucketOfABareMajorityHangs`.
