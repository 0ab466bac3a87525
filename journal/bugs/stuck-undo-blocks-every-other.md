# An undo on a writer with a silent bucket blocked every other

**Found** by a tester (a model): `undo-waits-on-a-writer-whose-bucket-hangs`.

**How it showed.** Both commands waited for minutes. Once they were interrupted, it was too late.

**Cause.** The attempt renewed its lease whether or not it got anywhere, and there was room for only one.

**Fix.** [Attempts share the lease](../undo-promises.md#a-stuck-attempt), and a writer that cannot read the bucket sends the caller on. From level 6 a failed undo leaves a minute of the grace. An undo that waits for another to be tidied away now pauses when that makes no progress.

**Cost.** Undos that are asked for at once each make a redo, and all but one make it again.

**Test.** `TestAWriterWhoseBucketIsSilentSendsAnUndoOnWithDeletionHeld`, `TestAnUndoThatIsStuckInItsRedoHoldsUpNoOther` and `TestAnUndoThatDiesAtItsDeadlineLeavesTimeForAnother`.
