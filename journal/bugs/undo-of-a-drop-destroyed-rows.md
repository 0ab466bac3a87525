# The undo of a drop destroyed the rows that it said it would hide

**Found** by a tester (a model): `undo-of-a-drop-destroys-rows-that-it-says-it-hides`.

**How it showed.** The undo gave the table its retention back, and all rows that had aged past it meanwhile went within a second. A longer retention showed 100 of 300.

**Cause.** Only the undo of a retention left a record behind that veils such rows. A drop ends a retention too.

**Fix.** Whenever an undo shortens what a table keeps, its record stays as that of an undone retention.

**Cost.** Such rows stay in the bucket until a window after the drop would have been final.

**Test.** `TestTheUndoOfADropDestroysNothingForAnotherWindow`.
