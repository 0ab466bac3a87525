# Expired rows stayed in their file once the retention was lengthened or cleared

**Found** by a tester (a model), by reading.

**How it showed.** The rows stayed hidden, and in the bucket for as long as their file lived.

**Cause.** The planner looked for such files only behind the present cutoff, and not at all in a table with no retention.

**Fix.** It also looks where an earlier retention has been, and has those files rewritten or dropped at once. A paused retention still waits, as all of its work
does.

**Cost.** A search of that span when the table changes.

**Test.** `TestExpiredRowsLeaveTheirFileThoughTheRetentionNoLongerTakesThem`.
