# A second standby was promoted as if it had everything

**Found** by a tester (a model): `second-standby-is-promoted-as-if-it-had-everything`.

**How it showed.** The cluster had moved to one standby. The other was promoted with no consent to a loss, said "every point", and had 100 of 200.

**Cause.** A promotion took any stopper for its own fence.

**Fix.** A stopper counts only for the standby that it names. Another standby's, or a restore's, needs `--lose-the-rest`, which still copies all up to it. A standing mirror says where the cluster has gone.

**Cost.** A restore that was broken off must be finished before a lossless promotion.

**Test.** `TestAStopperCountsOnlyForTheStandbyThatItNames` and `TestAPromotionDoesNotTakeARestoresStopperForItsOwn`.
