# An undone drop or delete left a rollup's windows, and did not say so

**Found** by a tester (a model): `undone-drop-of-a-rollup-loses-windows-unnamed`.

**How it showed.** A rollup had 0 of 6 points after its drop was undone. `take-back` left "0 objects", and `release-sweep` let the only record go without asking.

**Cause.** A rollup's object that had left the catalog always counted as holding nothing.

**Fix.** It is named, and stands in the way of the sweep, if an undone delete had reached it and its raw rows may be gone.

**Still open.** The windows are not put back. A rollup's rows add up, and a tombstone does not say whether a revision had hidden its file, or which deletes it had obeyed, so a window could count twice.
That takes a state from before the delete. One of the last three checkpoints may be such a state, for a minute or so, and a backup that is one can simply be restored. Reading the former is possible, and was not built.

**Cost.** None.

**Test.** `TestAWindowThatAnUndoCannotBringBackIsNamed`. `TestAnUndoBringsBackAWindowThatIsNewerThanTheBackup` is expected to fail.
