# A promotion fenced the standby for the old bucket

**Found** by a tester (a model): `promotion-fences-the-standby-for-the-old-bucket`.

**How it showed.** The old address led to the standby's store. `promote` said that the old cluster was stopped, while that went on confirming writes.

**Cause.** The old bucket's claim was read and not looked at.

**Fix.** An old bucket that is a standby, or whose archive ends before the standby's, counts as not reached, and nothing is written there.

**Cost.** None.

**Test.** `TestAPromotionWritesNothingToAnOldBucketThatIsNotTheClusters`.
