# A delete on a top rollup before `take-back` erased the middle one's windows

**Found** by a tester (a model).

**How it showed.** After a restore, a range was deleted from a rollup of a rollup. `take-back` then added none of the middle rollup's 6 points, of which its objects were the only record, and named none.

**Cause.** The delete was let through because the raw table was past its retention there. The middle rollup keeps its rows longer, and `take-back` left them out lest they undo the delete.

**Fix and cost.** Those of [the delete that cut a window](take-back-undid-a-delete-that-cuts-a-window.md).

**Test.** `TestADeleteOnATopRollupBeforeTakeBackSparesTheMiddleOne`.
