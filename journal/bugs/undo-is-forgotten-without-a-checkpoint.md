# An undo was forgotten if no writer ran before the next restore

**Found** by a tester (a model): `undo-is-forgotten-if-the-restore-never-started`.

**How it showed.** A restore with `--undo-delete` was repeated at once, to correct another flag. The delete was applied again.

**Cause.** A restore follows the reports back from the newest checkpoint, and that epoch had none.

**Fix.** It also reads the report of the claim's epoch, and undoes what that undid. The report of an attempt that failed is not read.

**Cost.** An undo of the wrong index cannot be withdrawn by restoring again, so that delete must be repeated. If the second restore's state has obeyed the delete, it only says that the rows do not return.

**Test.** `TestAnUndoOutlastsARestoreThatNoWriterRan`.
