# An undo after a released sweep lost rows unnamed

**Found** by a tester (a model): `undo-after-a-released-sweep-loses-rows-unnamed`.

**How it showed.** An operator restored, took back and released the sweep, and then restored again to undo a delete. Only the backup's point of 6 returned. Nothing named the others, and their window was called whole.

**Cause.** The delete had kept those rows from being taken back, and the release gave up their objects. An undo named its range only once the grace had passed since the delete, but the sweep does not wait for that.

**Fix.** A restore notes each delete that came before a release, and the reports carry that on. An undo of one names and doubts its range at any time. That covers its twin, a delete between a restore and its `take-back`.

**Second fix.** Naming was not enough, as the objects were still there. An operator who ran `take-back` to its end has given up no rows but those that the delete kept out. So a released object keeps, in each later report,
the fate that it had, and the undo gives that back. `take-back` then does what it would have done with the sweep held.

**What is left.** The range stays named, as the sweep may have taken a correction. If `take-back` was not run, the restore may have been meant to shed those very rows, so they are only named.
So they are if the restored state, or that of a restore in between, is from after the first restore. A rollup's released objects are named and not added.

**Cost.** The range is named even if all of its rows are back, and `release-sweep` then asks about the rollup's dead objects. Such an undo copies again every released object that is still there.

**Tests.** `TestAnUndoNamesTheRowsThatWereLetGoWithinTheGrace`, `TestAnUndoBringsBackTheRowsOfReleasedObjects`. `TestAnUndoBringsBackReleasedRowsPastARestoreOfALaterState` is expected to fail.
