# A restore gives an undo up

**Who found it.** Testers of the undo, and a reading of the ported cases. The manual had come to admit it.

**How it showed.** A delete was undone, and a backup lay between the two. After a restore of that backup the delete stood again, and its window passed: 900 of 1,000 rows.
Going forward again then repeated the delete, and took the series' later points too: 900 of 1,050.

**The cause.** A restore carried later deletes over, but no later undo. [An earlier fix](undo-between-two-restores.md) had then made a passing window count as a word on the delete, which overruled the operator.

**The fix.** `undoAgain` applies the undo to a copy of the source, at an index between the epochs, before anything else is worked out. So the retention that an undone drop brings back is eased, and its tables are doubted, like any other.
Only an order can overrule an undo now. That is left for the deletes that the last release has revived, and for a source that refuses the undo since a later command depends on the order.

**A wrong start.** The undo was first meant to go beside the repeated deletes, after the epoch had begun. There it would have put back the windows from before the order, without the restore's doubts.

**The cost.** One copy of the state, which shares its memory, if there is such an undo.

**The tests.** `TestAnUndoOutlivesGoingBackAndForward` and its neighbours, and `TestAWindowThatPassesOverrulesNoUndo`. `TestManySecondThoughts` now wants the undone rows after every restore, and finds the plant "a restore gives an undo up".
