# Three seconds of a long grace stopped all deletion

**Found** at e50b777 by a tester (a model): `a-moment-of-a-long-grace-stops-all-deletion`.

**How it showed.** One follower ran for 3 s with a grace of 360 h, while nothing was removed. Every object that was removed later waited 15 days.

**Cause.** Each tick starts a countdown, whether or not it has a tombstone to wait for, and countdowns end in order.

**Fix.** From level 4, a countdown with no tombstone is cut to the present grace. To cut every one would break the promise that an object keeps the grace under which its file was removed.

**Cost.** None.

**What is left.** If a file was removed under the long grace, or just before it, later objects wait behind that one, as the manual says. Two ways were weighed, and neither was built.

- To cut the older countdowns breaks the grace of their objects. The test that is expected to fail can pass in no other way, since one `Clock.Grace` judges every stamp.
- To pass the older tombstones to a queue of their own, as a backup's hold does, keeps those objects but not their use. The undo of an order from the longer grace needs every object that has left its tables since, and a restore to that time needs every one that has left any table. So a later object can go first only at the cost of those, which is what the longer grace was set for.

That work showed another fault. After the shortening, `history` gave such an order only the new grace, and moved that deadline along until the old one ended. It now shows the countdown: `TestADeadlineStandsAfterTheGraceIsShortened`.

**Test.** `TestALongGraceUnderWhichNothingWasRemovedHoldsUpNothing`. `TestAnObjectKeepsTheGraceUnderWhichItsFileWasRemoved` now removes a real file.
