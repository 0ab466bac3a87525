# A rollup that was cleared after the backup lost its rows

**Found** by a tester (a model): `cleared-rollup-loses-its-rows-in-a-restore`.

**How it showed.** The operator repeated the clear, and then ran `take-back`, as the manual said. The rollup had 0 of 6 points, nothing was named, and the raw rows then expired.

**Cause.** A restore took a rollup's file for one that would be made again whenever its raw rows were still there. A cleared rollup makes nothing.

**Fix.** The files of a rollup that was cleared since the backup are taken back like those whose raw rows are gone. If it had no rows in the backup, the clear makes the cluster forget it, as in the first case.
Its files are then named, and `release-sweep` asks. Setting it again has the windows made, so the manual now repeats a clear last.

**Cost.** Those windows are frozen, also if the rollup is set again. If the clear is not repeated, they are made from the raw rows, and the files are still named.

**Test.** `TestARollupThatWasClearedSinceTheBackupIsTakenBack`, `TestTheWindowsOfAClearedRollupThatTheBackupLacksAreNamed`.

## If it had no rows in the backup

**Cause.** The state forgets a cleared rollup that has no rows. So did a restore that repeated the drop of its raw table, which clears it.

**Fix.** Its [reservation](take-back-leaves-a-rollups-windows.md#beside-a-later-point) keeps it until `take-back` has run, or the sweep is released.

**Cost.** Until then the empty table takes no raw rows, unless it is dropped.

**Test.** `TestARollupThatIsClearedAgainBeforeTakeBackGetsItsRows`, `TestARollupWithNoRowInTheBackupOutlivesARepeatedDrop`.
