# Rows that were erased after a drop returned by adoption

**Found** by a tester (a model).

**How it showed.** A table of kept originals was dropped. A series was then deleted from its surviving rollup, or from a backup's copy under the same name. The next `adopt` exited with 0, and all 50 erased rows were back.

**Cause.** An original answered only for the deletes up to its table's drop, as if none of its rows could outlive that.

**Fix.** A later delete counts too, unless it has finished and met no row in the table or its rollups. As before, it must overlap the file's span, and the file's tags must not rule it out.

**Cost.** The catalog cannot tell copied rows from new ones. So a matching delete of rows that were written after the drop gets the original refused too. The refusal says how to go on.

**What it first missed,** by a tester (a model). A delete that was ordered on the rollup itself did not count. It does now, before or after the drop, if it took rows from a window of the file's span. To drop the rollup bars nothing.

**What that missed.** A model suspected by reading that the bar ended with the rollup, and another reproduced it on real processes in three ways. Each time `adopt` exited with 0, and all 100 rows were back.

- The rollup was dropped after the delete.
- The delete took the last rows of a cleared rollup, which the cluster then forgets with no order.
- The raw rows had expired, and a restore went back to before the adoption. It carried over only the originals that a delete on their own table had reached.

The first two had one cause: the check went by the rollups that the table has now. It now shares the rule of `backups copy`, which follows the remembered orders up to each delete. From level 6 the delete's record also names the tables below its rollup, so it needs no order.
A restore now takes a delete on a rollup for one on the raw table when it picks the originals to remember. A delete that a restore has repeated bars an adoption even if the repeat took nothing.

That costs a few bytes in the record of such a delete. After such a restore, the repeated delete is not `erased` until the original has been removed.

**Left.** A delete from below level 6 still needs the order that set its rollup, once the rollup has gone. Without it, nothing tells the delete from one on any other raw table, and to refuse for all of those would bar ordinary adoptions in every old cluster. `TestRowsThatWereErasedFromARollupWhoseOrderIsForgottenDoNotReturnAtLevel5` is expected to fail.

**Test.** `TestRowsThatWereErasedFromARollupDoNotReturnOnceItHasGone`, `TestRowsThatWereErasedFromARollupWhoseOrderIsForgottenDoNotReturn`, `TestRowsThatALostHistoryErasedFromARollupDoNotReturn`, `TestASeriesThatWasErasedFromARollupDoesNotReturnByAdoption`, `TestRowsThatOutlivedTheDropAndWereThenErasedDoNotReturn`. `TestADeleteAfterTheDropDoesNotTouchTheNextAdoption` demanded an adoption after that very history, and now demands it after a delete that took nothing.

**Since.** A delete now [records what it took](../delete-records.md), and the raise to level 7 does so for older ones. Where nothing shows whose rollup it was, the adoption is refused.
