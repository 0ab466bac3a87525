# The undo of a drop kept a second adoption

**Found** by a tester (a model): `undo-of-a-drop-keeps-a-second-adoption`.

**How it showed.** 48 erased rows were back and a correction was overwritten, with exit code 0.

**Cause.** The redo knew only of the originals that were live at the drop. A drop also frees those that a rewrite has taken out of the catalog, and `drop-file` frees one too.

**Fix.** The redo notes those as well, unless they were free already, and names the adoption. To leave the adoption out was rejected: the tombstone of its file would tell an operator to delete an original that may still be listed.

**Cost.** Such a drop can be undone only by a restore, which gives the adoption up.

**Test.** `TestAnUndoOfADropNamesASecondAdoptionOfAnOriginalThatHadBeenRewritten`.
