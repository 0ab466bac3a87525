# Two copies into one table doubled a rollup

**Found** by a tester (a model), on real processes. Release 13e2537 has it too.

**How it showed.** The same `backups copy` was started again during its first batch. Both exited with 0, and the copy counted 360 points of 180.

**Cause.** The node checked that the table was empty before its uploads, and the commit did not check again.

**Fix.** From level 6 the log refuses the first change of a copy if the table shows a row. The command marks each call as the first until one has made a file, since a batch whose rows are all deleted saves nothing.
Below level 6 the node checks again after its uploads.

**Left.** Below level 6 two copies still both begin if each checks before the other commits, which takes milliseconds. Those levels cannot mark a change as a copy's. `TestOnlyOneOfTwoCopiesIntoATableBeginsAtLevel5` is expected to fail.

**Test.** `TestOnlyOneOfTwoCopiesIntoATableBegins`. No tester has tried the fix.

**Since.** Levels 4 and 5 are [no longer served](../levels.md#level-7-and-serving-one-old-level), so what is said here of serving them has gone, with its tests.
