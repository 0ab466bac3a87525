# Three seconds of a long grace stopped all deletion

**Found** at e50b777 by a tester (a model): `a-moment-of-a-long-grace-stops-all-deletion`.

**How it showed.** One follower ran for 3 s with a grace of 360 h, while nothing was removed. Every object that was removed later waited 15 days.

**Cause.** Each tick starts a countdown, whether or not it has a tombstone to wait for, and countdowns end in order.

**Fix.** From level 4, a countdown with no tombstone is cut to the present grace. To cut every one would break the promise that an object keeps the grace under which its file was removed.

**Cost.** None.

**What is left.** If a file was removed under the long grace, or just before it, later objects wait behind that one, as the manual says.

**Test.** `TestALongGraceUnderWhichNothingWasRemovedHoldsUpNothing`. `TestAnObjectKeepsTheGraceUnderWhichItsFileWasRemoved` now removes a real file.
