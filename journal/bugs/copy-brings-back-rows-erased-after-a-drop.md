# A copy brought back rows that were erased after the table's drop

**Found** by a tester (a model). It came from [the fix for namesakes](copy-repeats-a-delete-of-a-namesake.md), and no release has it.

**How it showed.** A table was backed up and dropped, a turbine was erased from it, and the table was copied out of the backup. The copy had all 100 erased rows, and the delete's record named no copy.

**Cause.** Any delete after a drop was taken for that of a later table, though nothing had been written since. And the record assumed that a later copy had repeated every delete.

**Fix.** A delete is left out only if it is shown to have met rows from after the drop: rows that it has removed once the drop was final, or from when it is final until it has finished, a live file within its time from between the two. A copy that leaves one out is recorded as one that may have deleted rows.

The first fix took any new file for that evidence. A second tester wrote one point at another time, and the erased rows came back.

So they did with a point of another turbine within the time of a delete that could still be undone. Such a delete has counted no row, so it is now always repeated.

**Cost.** For its undo window, a delete that was meant for a later table of the name is repeated too, as in the release. The copy says so, and `--undo` leaves it out. To tell the two apart would take a read of that table's files. `TestACopyRepeatsNoHiddenDeleteOfANamesake` is expected to fail.

**Test.** `TestACopyRepeatsADeleteFromANamesakeOnlyIfThatMayHaveItsRows` and `TestACopyRepeatsAHiddenDeleteAfterADrop`.
