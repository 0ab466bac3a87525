# `points.sql` merged the points of one microsecond

**Found** by a model, and listed as a limit.

**How it showed.** Two writes of one series, 1 ns apart, counted as one, even after a merge.

**Cause.** DuckDB reads these times in microseconds, and the script kept the highest version of each.

**Fix.** A file holds each point once, and the listing has each file's span in nanoseconds. So a row is overwritten only from another file whose span overlaps its own.

**Second fix.** From level 6 a file of raw points that has a finer time repeats the last three digits in a last column, `_nanoseconds`. Any other says in its footer that it has only whole microseconds.
The writer decides as the file ends, so a merge or a rewrite of older files gains the column too. The script compares by it, and also applies the bounds of pending deletes to the nanosecond, which it had rounded.
A second leaf over the time's own bytes would cost nothing, but was not built: other readers may refuse chunks that overlap.

**Cost.** A file with finer times has one more column, of up to about 2 bytes a row before compression, and the format's version 5. Other programs see that column in some files and not in others. Every other file is 20 bytes longer.

**Third fix.** In files from below level 6 a retry and a near neighbour look alike to DuckDB. The script now fails there, and where a pending delete ends within such a row's microsecond.
The user can say that the table has only whole microseconds, which is true of most, and the script is then exact.
To have the finish of the upgrade rewrite every such file that overlaps another was weighed. The merges of one hour often overlap, so that could copy much of the bucket, and a later correction would make a new overlap.
The cost is that a table with an old retry, which no merge has met, needs that one line.

**Tried,** with DuckDB 1.5.1 on a file that has the times 1,001 and 1,002 ns:

| Attempt | Result |
|---|---|
| `epoch_ns` of the column | 1,000 for both |
| `read_parquet` with a `schema` that names `TIMESTAMP_NS` or `BIGINT` | It reads the zoned type first, and has no cast from that. |
| The same file without the mark of UTC | Both times are right. But that helps no stored file, and every other program would take the times of new ones for local, so it was not built. |

**Test.** `TestTheDocumentedScriptTellsPointsOfOneMicrosecondApart`, `TestTheDocumentedScriptTellsThemApartInFilesThatOverlap`, `TestTheDocumentedScriptGivesKeelsonsAnswerToTheNanosecond`, `TestEveryRowHasItsNanosecondsIfAnyHasSome`. `TestTheDocumentedScriptGuessesNoNanosecondsOfAnOldFile`.

**What the second fix broke,** by a tester (a model). DuckDB's plain read of several files fails if the first has the column and another lacks it. To give every file the column would still fail across an upgrade, and was not tried. The fix stays, since this failure is loud and the old answer was wrong in silence. `TestDuckDBReadsFilesOfFineAndWholeTimesTogether` is expected to fail.
