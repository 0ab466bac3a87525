# A leader gave way for its links when only the ledger failed

**Found** by the simulator, when a change to how writers start gave `TestABucketThatIsFlakyForAllMovesNothing` other draws.

**How it showed.** In a bare majority on a bucket that failed three calls in ten, the ledger could not be written for 1.5 s, by the leader or by its peer. The leader handed over to that peer, for "links".

**Cause.** A failing ledger made the leader count as stuck, and any candidate was then taken for better.

**Fix.** A leader whose majority is at work is not stuck, unless a peer hears more voters than it does. A leader that alone has lost the bucket still gives way for that.

**Test.** `TestABucketThatIsFlakyForAllMovesNothing`.
