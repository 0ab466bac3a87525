# The copy of a rollup lacked the rows of an undone delete

**Found** by a tester (a model). The release's copies lack all such rows, and this is a gap in that fix.

**How it showed.** A backup was taken while a delete stood, the delete was undone, and a rollup was copied out of that backup. It exited 0 with 120 of 180 points, or with none after an upgrade had made the tier again.

**Cause.** The copy undoes the delete in the backup's state. That only makes due the windows which were made without its rows, and nothing makes them there.

**Fix.** The copy of those windows is refused, and the message names them. The raw table of the same backup has the rows.

**Test.** `TestACopyRefusesTheWindowsThatWereMadeWithoutAnUndoneDeletesRows`.
