# A drill took over production's standby

**Found** by a tester (a model): `drill-takes-over-the-standby-of-production`.

**How it showed.** The drill's cluster listed production's standby. Once its mirror was started, a promotion gave 100 of production's 200 points, and 7 of the drill's.

**Cause.** A copy inherited the standbys, and a mirror followed any later epoch of the same id from any bucket.

**Fix.** A cluster on a copy lists no standby, and says so. A promotion's report records the bucket that the cluster has moved from, and a mirror changes its source only along such reports. That also guards a copy that `--once` refreshes.

**Cost.** A cluster that is restored on another tool's copy needs a new standby on an empty prefix. So does the second standby of a cluster that release ad291e16 promoted with a loss, if its mirror has not followed yet.

**Test.** `TestADrillCannotTakeOverAStandbyOrACopy` and `TestABucketThatHasLostItsWitnessesKeepsItsStandbyAndItsCopyGetsNone`.
