# An original that a move had given another ETag was called gone

**Found** by a tester (a model).

**How it showed.** On a copy of the bucket, `restore --undo` said that the grace had ended. `backups copy` said that the object of a held backup was gone.

**Cause.** Both asked for the original by its old ETag. An audit notes the copies of live files, but not those of dead ones whose key is in use again, and a restore asked before it had noted any.

**Fix.** Both now compare the bytes before they give up, and so does the search for a whole index. They leave no note, since that could lead the delete of a dead file to a live one.

**Test.** `TestAnUndoFindsTheCopyOfAnOriginalAndNothingElse`.
