# A paged reader omitted a table that an undo brought back

**Found** by a tester (a model): `paged-reader-omits-a-table-that-an-undo-brought-back`.

**How it showed.** `ListTables` and `SHOW MEASUREMENTS` lacked it, under a current label.

**Cause.** A checkpoint named only the tables that showed a file, and the switch shows files with no edit.

**Fix.** It names the tables of all records. A reader already takes out those that an undo hides.

**Cost.** None.

**Test.** `TestATableThatWasHiddenInTheCheckpointIsListedOnceAnUndoShowsIt`.
