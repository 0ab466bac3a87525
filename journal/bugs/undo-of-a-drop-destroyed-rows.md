# The undo of a drop destroyed the rows that it said it would hide

**Found** by a tester (a model): `undo-of-a-drop-destroys-rows-that-it-says-it-hides`.

**How it showed.** The undo gave the table its retention back, and all rows that had aged past it meanwhile went within a second. A longer retention showed 100 of 300.

**Cause.** Only the undo of a retention left a record behind that veils such rows. A drop ends a retention too.

**Fix.** Whenever an undo shortens what a table keeps, its record stays as that of an undone retention.

**Cost.** Such rows stay in the bucket until a window after the drop would have been final.

**A twin.** The next tester (a model) gave the dropped name a retention, which stays after the undo and ended the protection with its own window (`undo-of-a-drop-under-a-new-retention-destroys-rows`). The drop now lingers under any retention, the later ones get a second window too, and the warning counts the rows.

**Test.** `TestTheUndoOfADropDestroysNothingUnderARetentionThatWasSetSince`, `TestTheUndoOfADropDestroysNothingForAnotherWindow`.
