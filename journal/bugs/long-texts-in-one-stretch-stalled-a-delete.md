# Long texts in one stretch of an original stalled a delete

**Found** by a developer (a model), by reading the fix of [an original that outgrew the writer](original-outgrows-the-writer.md).

**How it showed.** On the least writer, a delete from an original with 80 MB of texts in 2,000 of its 256,000 rows failed at every attempt.

**Cause.** A copy's outputs had equal numbers of rows, and each is held whole.

**Fix.** An output ends once it has half of the bytes that it may have, and the later ones share the rows that are left.

**Cost.** None. A copy that needs more outputs than are left still stalls, as with such texts among the last rows.

**Test.** `TestASmallWriterDeletesFromAFileWhoseLongTextsFillOneOfTheMostOutputs`, which was an expected failure.
