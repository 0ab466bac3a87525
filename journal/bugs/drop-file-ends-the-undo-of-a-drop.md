# `drop-file` ends the undo of a drop

**Who found it.** A tester of orders.

**How it showed.** A table was dropped, and one of its objects was lost. The `drop-file` that `audit` printed asked nothing, and the undo was then refused for good: none of 40 sound rows.

**The cause.** An undo puts back what the tables knew before the order, so any loss since was made an obstacle.

**The fix.** From level 8 the loss goes into that record, if the table has no rollup. Otherwise `drop-file` is refused until the order is undone or final.

**The tests.** `TestTheLossOfAFileEndsNoUndoOfADrop` and `TestALostFileIsNotDroppedAtTheCostOfAnUndo`.
