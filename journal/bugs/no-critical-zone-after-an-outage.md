# No zone was critical just after an outage

**Found** by a tester (a model), in [the check of the last build](../last-build.md).

**How it showed.** Two of five writers were killed just after an outage of the bucket. For up to 5 s `criticalZones` was empty, though changes were saved and each remaining zone was needed. It showed in two runs, and not in a control with no outage.

**Cause,** by reading. `status` takes a bare majority to save only if its strain from the bucket is under 1, and names no zone of a cluster that saves nothing. That strain falls slowly after an outage.

**Fix.** The zones are left out only once the bucket has given no result for longer than a remembered strain can show, which is when `no_ledger` is raised too. `safe-to-stop` keeps its caution.

**A twin.** `zone_critical` took a writer whose zone nobody had heard for one in a zone of its own. It now says that the zone is unknown, and names those that it would make critical.

**Cost.** In the first 5 s of an outage, a bare majority's zones are still called critical.

**Tests.** `TestCriticalZonesAreNamedJustAfterAnOutageOfTheBucket` and `TestAZoneThatHoldsTheMajorityIsNamedWhileItsWritersAreSilent`.
