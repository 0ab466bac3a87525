# An archive that could not be trimmed was not reported

**Found** by a tester (a model), on real processes.

**How it showed.** The bucket denied deletes under `_keelson/log/`. The archive grew, and `status` exited 0.

**Cause.** A trim is no job, so it has no setback, and its failure was only logged. So were those of the search for stray checkpoints, of the replacing of erased names, and of the watch on old versions.

**Fix.** Each of the four is repeated with a growing pause until it works, and is named under `maintenance_stuck` from its fourth failure, which takes 14 s. A failure counts only if the head can be read just afterwards, so an outage is not reported twice.
Each attempt of a trim takes a new view, since an old one would lack the orders of the segments that have become due meanwhile.

**Cost.** A chore that fails is tried every 16 s, or for a tenth of the time. A new term begins the count anew.

**Tests.** `TestAChoreThatKeepsFailingIsNamedUntilItWorks` and `TestNoChoreIsNamedForAnOutageOfTheWholeBucket`.
