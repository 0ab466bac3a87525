# An undone drop or delete left a rollup's windows, and did not say so

**Found** by a tester (a model): `undone-drop-of-a-rollup-loses-windows-unnamed`.

**How it showed.** A rollup had 0 of 6 points after its drop was undone. `take-back` left "0 objects", and `release-sweep` let the only record go without asking.

**Cause.** A rollup's object that had left the catalog always counted as holding nothing.

**Fix.** It is named, and stands in the way of the sweep, if an undone delete had reached it and its raw rows may be gone.

**Test.** `TestAWindowThatAnUndoCannotBringBackIsNamed`.

## Putting them back

**Found** again by a tester (a model), for a rollup's retention that was set by mistake: `take-back-passes-over-expired-windows`. Those objects were not even named. A mistaken reopen is a twin.

**Cause.** A restore read only the newest checkpoint, which has obeyed the mistake. The dead objects [cannot simply be added](../no-fix.md#a-window-that-no-checkpoint-has).

**Fix.** For each such order the restore loads the last checkpoint before it. A checkpoint's objects wait out the same grace as the files, so it is there about as long as they are. Its final windows are taken back like the newest one's, and in their place.
A window is left out if it has been made again since. If the raw retention does not show that it took no write, it is put only where nothing else is back.

A tester found that a delete which only a second restore undid still lost its windows, unnamed: `undo-at-a-second-restore-loses-windows`. The checkpoint is now sought in the delete's own epoch, and without one the objects are named.

**Not built.** For that last kind, telling a later write from the backup's own part of the window. A write of the last seconds is in no state, and would be dropped from the rollup unnamed.

**Cost.** Level 4. A restore loads one more checkpoint for each such order, and fails if that is there and cannot be read.

**Test.** `TestARestoreBringsBackAWindowThatAMistakeTook`, `TestARestoreBringsBackTheWindowsThatAMistakeTook`, `TestAnUndoBringsBackTheSeriesThatTheLatestWindowLacks`, `TestAnEarlierWindowTakesThePlaceOfNoLaterPoint`, `TestAnUndoAtASecondRestoreBringsBackAWindow`.
The test that was expected to fail has no checkpoint between the window and its drop, and still does, as `TestAnUndoBringsBackAWindowThatNoCheckpointHas`.
