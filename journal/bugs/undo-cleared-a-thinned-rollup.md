# An undo cleared a rollup that lacked the rows which it brought back

**Found** by the random histories that go through the pairs of mistakes, at seed 354.

**How it showed.** A cleared rollup was set again, a delete cut one of its windows, and it was cleared once more. All three were undone together. The rollup stayed cleared, without the deleted points, and their raw rows could then expire.

**Cause.** A rollup that would end cleared is an obstacle under the index of its last clearing. That one was among the undone orders, and so the obstacle did not count.

**Fix.** Such an undo is refused, and says which order to leave for later.

**Cost.** None.

**Test.** `TestNoUndoClearsARollupThatLacksTheRowsWhichItBringsBack`.
