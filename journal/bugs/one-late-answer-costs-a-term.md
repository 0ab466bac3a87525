# One late answer and one lost request cost a term

**Found** by CI: `TestABucketThatIsFlakyForAllMovesNothing` failed once an unrelated change had shifted its draws. Of 48 other seeds, one failed too.

**How it showed.** The bucket mishandled three requests in ten, alike for all writers, and the leader handed over as `sick: bucket`.

**Cause.** Writers are compared by calls to the bucket, and a call with no answer is sent again every 250 ms, unless the store is known to be slower. One read that took 1.2 s counted as knowing that.
The next read was lost, and got no copy for 2.5 s. The followers called 25 times meanwhile, and the leader once.

**Fix.** For those calls, an answer shows a slow store only as far as the one before it was as slow.

**Cost.** When a store turns slow, one more of a writer's calls gets copies.

**Test.** `TestOnlyAStoreThatStaysSlowDelaysASteadyCopy`, and the test that found it.
