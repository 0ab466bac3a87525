# A sole writer or a bare majority confirmed no read on a slow bucket

**Found** by a tester (a model): `sole-writer-on-a-slow-bucket-confirms-no-read`. The third release does not have it.

**How it showed.** With 1.2 s for each request to the bucket, points were saved, and every linearizable read was refused for lack of a majority. So were `backup` and `delete`, which begin with one.

**Cause.** Such a read has come to need a look at the ledger that began after it, which takes up to two calls. It was still given up after a fixed 1.5 s.

**Fix.** A bare majority that has a leader and a working bucket gives a read six of its usual calls, and names the bucket if it refuses. The service's own limit of 1.9 s yields to that, for a read that would otherwise be refused.

**Cost.** If a bucket that was slow already then hangs, the refusal can take 6 s.

**Tests.** `TestReadsAreConfirmedThroughASlowBucket`, `TestOnlyAReadThatNeedsItAndHasALeaderWaitsLongForItsConfirmation`, `TestAReadIsRefusedInTimeWhenTheBucketOfABareMajorityHangs`.

## Calls of over 3 s

These still confirmed no read, for two reasons. A writer remembered only its last 32 rounds, which is 3.2 s, and dropped the answer to an older one. And the usual call counted for a second at most, so the wait ended at 6 s.

**Fix.** Rounds are remembered for as long as a read may wait. Once two calls in a row have each taken over a second, the shorter is the usual one.

**Cost.** If such a bucket then hangs, the refusal can take 12.5 s. With no majority it still comes within 2 s. A read needs up to two calls, so from about 6 s a call that limit refuses some reads, and from 12 s all.

**Tests.** `TestReadsAreConfirmedThroughABucketThatTakesFourSeconds`, which fails with only the first change, and `TestAReadIsRefusedInTheEndWhenAVerySlowBucketHangs`.
