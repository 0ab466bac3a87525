# Writers ran on a copy of the bucket from the last second before their stop

**Found** by a tester (a model): `copy-from-the-last-second-before-a-clean-stop`.

**How it showed.** The bucket was copied, one more write was confirmed, and all writers were stopped. They then started on the copy, which lacked that write's object.

**Cause.** [A directory refuses a copy](move-to-a-copy-that-is-behind.md) by how far its witness had come, and a witness is up to a second behind.

**Fix.** A writer that is told to stop writes its witness once more, and records that.

**Cost.** One request at a stop, of 1 s at most. None if the bucket is failing.

**Test.** `TestNoWriterStartsOnACopyFromJustBeforeItsStop`.
