# A damaged read made an undo say that it was too late

**Found** by a tester (a model).

**How it showed.** While reads of checkpoints had a flipped bit, the undo sent the operator to a backup. With sound reads it worked.

**Cause.** The redo passes over a damaged checkpoint, and took having none left for their expiry.

**Fix.** If the order is within its grace and a checkpoint from before it is listed, the refusal names the damage, and the client goes on to another writer.

**Cost.** One more listing before that refusal.

**Test.** `TestADamagedReadDoesNotMakeAnUndoTooLate`.
