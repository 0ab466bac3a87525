# An undone delete stayed in the rollup of a dropped table

**Found** by a tester (a model): `undone-delete-stays-in-the-rollup-of-a-dropped-table`.

**How it showed.** Every undo succeeded, and the rollup counted 210 of 240 points and was called whole.

**Cause.** The drop had frozen the window when the delete was undone, so that undo could not make it dirty. The undo of the drop then put back its marks, and remade thinned windows only for a dropped rollup.

**Fix.** It remakes them after any order, if another undo has come in between.

**Cost.** Some windows are made once more than they need be.

**Test.** `TestTheUndoOfADropRemakesTheWindowsOfADeleteThatWasUndoneMeanwhile`.
