# A repeated drop ended the doubt of the points that followed it

**Found** by a tester (a model), whose checker met it in random runs. The last release has it too.

**How it showed.** After a backup, a table was dropped and loaded again. A restore of the backup gave those points up, and a new rollup then called their hour whole.

**Cause.** The restore recorded its doubts and then repeated the drop, which lets a table begin afresh.

**Fix.** The report says where each dropped table had or lost points after its drop, and those ranges are marked once the deletes are repeated.
To mark all doubts again would also doubt the rows that the drop rightly took. An earlier report has no such ranges, so an undo across it makes the same state as before.

**Cost.** None.

**Test.** `TestARepeatedDropEndsNoDoubtOfThePointsThatFollowedIt`.
