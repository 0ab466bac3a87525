# A broken-off promotion left a hole in the archive

**Found** by a tester (a model): `broken-off-promotion-leaves-a-hole-in-the-archive`.

**How it showed.** Nothing was lost, but a second promotion and a restore both refused.

**Cause.** The unused keys before a stopper that was put ahead passed for lost segments.

**Fix.** Such a stopper counts only once the segment before it is there, for the chain's end, a writer's start and a trim alike. A promotion that fails says whether the old cluster has stopped or may be about to. To take the stopper back was weighed, but a second promotion may already count on it.

**Cost.** One more read to find the end, and one more segment that a trim leaves.

**Test.** `TestAPromotionThatIsBrokenOffWithItsStopperAheadSaysSoAndRunsAgain`.
