# An undo left out the points of a confirmed write

**Found** by a tester (a model): `undo-leaves-out-a-confirmed-write` and `undo-names-one-table-of-an-overtaken-write`.

**How it showed.** A write that got 204 lacked 10 of its 30 points after the undo. If it had two tables, only one was named. The model of points accepted that.

**Cause.** The write was built again without the rows of the delete, and no saved entry led to its first upload. The naming stopped at the first delete that matched.

**Fix.** [The trimmed change names the refused one](../undo-promises.md#a-write-that-the-delete-overtook). A refusal that no change trims is named for each of its tables, by every undo. The model no longer excuses it.

**Cost.** A write that a delete has taken whole now saves an entry. At level 5 a write that would lose rows gets 503.

**Test.** `TestAnUndoBringsBackTheRowsOfAWriteThatItsDeleteOvertook`, the two tests beside it, and `TestUndosThatMustBeDone`.
