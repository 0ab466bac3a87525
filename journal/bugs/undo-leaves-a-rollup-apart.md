# An undo left a table and its rollup apart

**Found** by a tester (a model): `undo-leaves-a-table-and-its-rollup-apart`.

**How it showed.** The table counted 600, and its whole rollup 480.

**Cause.** To lift the limits on pending deletes, the redo borrowed the mode of a restore. That also lets a delete from a rollup stand over rows that have returned.

**Fix.** The limits have a flag of their own, so the redo goes by the ordinary rules and names that delete.

**Cost.** The delete must be undone too, and given again on the raw table.

**Test.** `TestAnUndoNamesADeleteFromARollupWhoseRawRowsWouldReturn`.
