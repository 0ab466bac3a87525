# A writer of the last release merges repeats for the new command

**Found** at 0557e0e3 by a tester (a model): `old-writer-merges-repeats-for-the-new-command`.

**How it showed.** During an upgrade, `adopt` with a tag missing merged 180 of 360 rows away, and exited with 0.

**Cause.** The writer compares the rows, and one of 13e2537 does not. The command cannot tell which kind it has reached.

**Still open.** No fix was tried, for lack of time. One would be a request that the old writer refuses, unless repeats are allowed.

**Test.** `TestRepeatsAreRefusedThroughAWriterOfTheLastRelease`, marked as a known bug.
