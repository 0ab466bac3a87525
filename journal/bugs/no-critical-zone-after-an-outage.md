# No zone was critical just after an outage

**Found** by a tester (a model), in [the check of the last build](../last-build.md). It is open.

**How it showed.** Two of five writers were killed just after an outage of the bucket. For up to 5 s `criticalZones` was empty, though changes were saved and each remaining zone was needed. It showed in two runs, and not in a control with no outage.

**Cause,** by reading. `status` takes a bare majority to save only if its strain from the bucket is under 1, and names no zone of a cluster that saves nothing. That strain falls slowly after an outage.

**Why it is not fixed.** There was no time for an attempt. The report would have to say that the last call has worked. `safe-to-stop` goes by the same rule, where the caution is right.

**Test.** `TestCriticalZonesAreNamedJustAfterAnOutageOfTheBucket` is expected to fail.
