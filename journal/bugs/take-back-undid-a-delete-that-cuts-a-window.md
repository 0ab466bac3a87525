# `take-back` undid a delete that cut a rollup's window

**Found** by a tester (a model).

**How it showed.** After a restore, five hours of one turbine were deleted from a daily rollup whose raw rows had expired. The delete was saved. After `take-back` the rollup counted all 10 points of that turbine, and nothing was named.

**Cause.** Two fixes disagreed. One let a delete on a rollup pass before `take-back` where the raw rows are past their retention, since those would not return. The other has `take-back` add just those rows, so that the rollups count them. The window was still empty, so the check of cuts passed, and `take-back` leaves out only the raw rows of whole windows.

**Fix.** `checkTakenBack` makes no exception for the retention.

**Cost.** A lost erasure from a rollup is repeated after `take-back`, unless its windows are frozen or it names the raw table. Its rows can be read in between.

**Test.** `TestTakeBackUndoesNoDeleteThatCutsARollupsWindow`. Two older tests relied on the exception: one now demands the refusal, and the other gets its racing delete accepted by vouching.

## Where the delete is accepted all the same

**Found** by the fixer (a model), and listed as open. Below level 4, or once an operator has vouched for the span, the state does not know that `take-back` is due.

**Cause.** `take-back` left out only the rows of the windows that the delete covered whole. The same let a delete of the lost history come undone, and the windows of a middle tier undo one on the top.

**Fix.** A delete that was accepted with no `--cut-windows` had found the cut windows empty. So it takes all of its range from the rows that come back below, and the window counts just the others.

**Cost.** The raw table lacks those rows too, as it does in the whole windows, and the object is named. A middle tier's window that the range cuts returns without the series, and is named.

**Test.** `TestADeleteThatCutsARollupsWindowOutlivesAnUnawaitedTakeBack`, `TestALostDeleteThatCutsARollupsWindowOutlivesTakeBack`, `TestADeleteThatCutsATopRollupsWindowOutlivesTheMiddleOnesTakeBack`.
