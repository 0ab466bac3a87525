# A dropped table came back if its rollup owed a window

**Found** by a review (a model) of the restore, which only named the drop.

**How it showed.** A delete that cut a window, and then a drop, were both after the backup. The restore repeated the first, and refused the second.

**Cause.** A rollup cannot be cleared while it must make a window again, and a table cannot be dropped until its rollups are cleared.

**Fix.** The restore takes the deleted series from all of that window, which is no longer called whole, and then clears and drops. It says so.

**Cost.** The rollup loses that series' other points in the window.

**Test.** `restore-repeats-a-drop-whose-rollup-owes.txt`.
