# `points.sql` merged the points of one microsecond

**Found** by a model, and listed as a limit.

**How it showed.** Two writes of one series, 1 ns apart, counted as one, even after a merge.

**Cause.** DuckDB reads these times in microseconds, and the script kept the highest version of each.

**Fix.** A file holds each point once, and the listing has each file's span in nanoseconds. So a row is overwritten only from another file whose span overlaps its own.

**Left.** In such files a retry and a near neighbour look alike to DuckDB. To fail there would fail every table that has had a retry.

**Test.** `TestTheDocumentedScriptTellsPointsOfOneMicrosecondApart`.
