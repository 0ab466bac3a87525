# A restore did not name a delete that stood again

**Found** by a tester (a model): `second-restore-forgets-a-delete-that-stands-again`.

**How it showed.** After an undo, and a restore to before that undo, a backup brought 48 erased rows back with no word.

**Cause.** An undo counted although the history that was ended no longer had it.

**Fix.** The delete is listed as one whose rows are back. It is not repeated: a state from between a mistake and its undo is often restored by chance, and the operator then goes back further just to get those rows.

**Cost.** None.

**Test.** `TestAnUndoneDeleteThatStoodAgainIsNamedWhenItsRowsReturn`.
