# The finish of an upgrade ended the only way to some points

**Found** by a tester (a model): `finish-strands-the-points-that-await-take-back`.

**How it showed.** `status` asked for the finish, after which no program could take 50 points back.

**Cause.** Neither looked at whether a take-back was awaited.

**Fix.** The finish refuses until the take-back or the release of the sweep, and `status` says so.

**Cost.** None.

**Test.** `TestADisasterInMidUpgradeLosesNoMoreThanTheReleaseWould`.

A conversion from level 3 has no such check, since that level keeps no mark of a take-back that is awaited. That was not tried.

**Since.** Levels 4 and 5 are [no longer served](../levels.md#level-7-and-serving-one-old-level), so what is said here of serving them has gone, with its tests. The conversion refuses in place of the finish, which `TestAConversionWaitsForATakeBack` shows.
