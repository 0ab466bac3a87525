# An undo after a released sweep lost rows unnamed

**Found** by a tester (a model): `undo-after-a-released-sweep-loses-rows-unnamed`.

**How it showed.** An operator restored, took back and released the sweep, and then restored again to undo a delete. Only the backup's point of 6 returned. Nothing named the others, and their window was called whole.

**Cause.** The delete had kept those rows from being taken back, and the release gave up their objects. An undo named its range only once the grace had passed since the delete, but the sweep does not wait for that.

**Fix.** A restore notes each delete that came before a release, and the reports carry that on. An undo of one names and doubts its range at any time. That covers its twin, a delete between a restore and its `take-back`.

**Not chosen.** The released objects that are still there could be added. But each may also hold rows that the operator meant to give up, and the sweep may have taken the correction of any.

**Cost.** The range is named even if all of its rows had been taken back before the delete.

**Test.** `TestAnUndoNamesTheRowsThatWereLetGoWithinTheGrace`.
