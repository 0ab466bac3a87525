# A restore ignored the day that a failed undo had gained

**Found** by a tester (a model), in the fix that added that day, before its release.

**How it showed.** `restore --undo` said that it was too late, while `history` offered the undo and every object was there.

**Cause.** A restore took every object past its grace for one that may be being deleted.

**Fix.** It counts as kept an object that a later deadline covers, and that has been in no collection.

**Cost.** None.

**Test.** `TestARestoreCanUndoInTheDayThatAFailedUndoHasGained`.
