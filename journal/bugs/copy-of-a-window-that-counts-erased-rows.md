# The copy of a rollup counted rows that were erased before its backup

**Found** by a tester (a model), by reading. Another model reproduced it on real processes.

**How it showed.** A rollup was paused, a delete cut one of its windows, and a backup was taken. The rollup later counted 170 points. Its copy from that backup counted 180, for good, and the command said nothing.

**Cause.** A copy repeats only the deletes since its backup. An earlier one is in the backup's files, except in the windows that it cut, which wait to be made again. Nothing makes a copy's windows again.

**Fix.** The command reads from the backup which windows are owed to a delete, and refuses to copy them unless `--undo` names that delete. To repeat the delete over the whole window would take points that nobody erased, while the raw table in the same backup still has the right ones.

**Cost.** A backup from the seconds after such a delete gives no plain copy of that rollup. The check is the command's, since only it has the backup, so an earlier release's command does not make it.

**Test.** `TestACopyOfARollupKeepsNoRowThatWasErasedBeforeItsBackup` and `TestOnlyTheWindowsThatStillCountErasedRowsAreNotCopied`.
