# The undo of a drop kept a copy from a backup

**Found** by a tester (a model): `undo-of-a-drop-keeps-a-copy-from-a-backup`.

**How it showed.** A table was dropped by mistake and filled again with `backups copy`. The undo of the drop then succeeded, and rows that had been erased since the backup were back.

**Cause.** A node refuses to copy into a table that has files, and the log does not. The entry looked like any other commit, so the redo kept it.

**Fix.** From level 6 the entry says that it is a part of a copy, and the redo names each part if the table would still have had rows.
To refuse the copy while the drop can be undone was rejected, since a copy that has failed is repeated after a drop.

**Cost.** Such a drop can be undone only by a restore. Level 5 cannot mark a copy, and keeps the bug until the upgrade is finished.

**Test.** `TestAnUndoOfADropNamesEachPartOfACopyIntoItsTable`.
