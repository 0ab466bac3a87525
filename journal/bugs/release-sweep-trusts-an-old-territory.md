# The sweep was released unasked over objects whose prefix had just been declared

**Found** by a tester (a model): `release-sweep-does-not-ask-after-sweep-prefix`.

**How it showed.** `take-back` left 5 objects as lying outside the cluster's prefixes. The operator declared theirs and released the sweep, which did not ask, and deleted the only copy of 5 points.

**Cause.** Such an object was marked as safe to leave, since the sweep would leave it too. The mark outlasted its reason.

**Fix.** The count of objects that were not taken back asks again whether the cluster owns each. Another `take-back` then adds them.

**Cost.** None.

**Test.** `TestAnObjectWhosePrefixIsDeclaredAfterTakeBackStandsInTheWayOfTheSweep`.
