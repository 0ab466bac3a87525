# A restore calls a window whole that lacks a late point which has since expired

**Found** by the model of points, in one of the first 200 histories that compare a copy with a restore. It needs neither a copy nor a delete.

**How it shows.** Rows expire, and the retention is lengthened. After a backup, a late point comes for a time between the expired rows, where the rollup has none. It then expires from the raw table and from the rollup. A restore of the backup gives the point up, and calls its window whole.

**Cause.** A restore finds given-up points by what the last state has and the source lacks: a new file, or a time at which rows have gone. Here no file is left, and the time had gone before.

**Fix.** It also suspects the times that had gone and that a retention since the source would have let a point into. The archive then narrows those to what was written, as for the other losses.

**Cost.** If the archive no longer reaches back to the backup, and the retention was lengthened or cleared, the expired times that this opened are not whole until the operator vouches for them.

**Test.** The history `restore-gives-up-a-reloaded-point-that-has-expired-again`.
