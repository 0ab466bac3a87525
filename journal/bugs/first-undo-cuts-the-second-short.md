# One undo shortened the deadline of the next

**Found** by a tester (a model): `first-undo-shortens-the-deadline-of-a-second`.

**How it showed.** The second undo was too late before its printed time. The release only warned of that.

**Cause.** Its redo begins before the first mistake, and the checkpoint from then had been collected.

**Fix.** No checkpoint is collected while such an order can be undone. The warning is gone.

**Cost.** Objects go in order, so all deletion may wait for up to one more grace.

**Test.** `TestUndosThatMustBeDone`, with `second-mistake-near-its-own-deadline`.
