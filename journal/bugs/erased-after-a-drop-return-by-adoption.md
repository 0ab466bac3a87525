# Rows that were erased after a drop returned by adoption

**Found** by a tester (a model).

**How it showed.** A table of kept originals was dropped. A series was then deleted from its surviving rollup, or from a backup's copy under the same name. The next `adopt` exited with 0, and all 50 erased rows were back.

**Cause.** An original answered only for the deletes up to its table's drop, as if none of its rows could outlive that.

**Fix.** A later delete counts too, unless it has finished and met no row in the table or its rollups. As before, it must overlap the file's span, and the file's tags must not rule it out.

**Cost.** The catalog cannot tell copied rows from new ones. So a matching delete of rows that were written after the drop gets the original refused too. The refusal says how to go on.

**What it first missed,** by a tester (a model). A delete that was ordered on the rollup itself did not count. It does now, before or after the drop, if it took rows from a window of the file's span. To drop the rollup bars nothing.
That also forgets whose rollup it was, so its earlier deletes no longer count.

**Test.** `TestASeriesThatWasErasedFromARollupDoesNotReturnByAdoption`, `TestRowsThatOutlivedTheDropAndWereThenErasedDoNotReturn`. `TestADeleteAfterTheDropDoesNotTouchTheNextAdoption` demanded an adoption after that very history, and now demands it after a delete that took nothing.
