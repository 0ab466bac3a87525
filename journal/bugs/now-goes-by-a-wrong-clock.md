# InfluxQL's `now()` went by a wrong clock

**Found** by a tester (a model), with a patched clock: a reader that was 10 minutes ahead gave no rows for the last 5.

**Cause.** Points with no time get the cluster's, and `now()` was the node's own.

**Fix.** The node's time is used only where the cluster's allows it. The cluster's alone would not do, since it moves in steps and would hide the latest points.

**Cost.** A clock that is under 30 s ahead is still believed, since a slow log makes the cluster's lag.

**Tests.** `TestNowIsTheClustersTimeOnANodeWhoseClockIsWrong`.
