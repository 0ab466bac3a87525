# Restoring a fork repeated a delete that an earlier restore had undone

**Found** by `TestManyRestores`, at seed 9000152.

**How it showed.** A restore with `--undo-delete`, `take-back`, `release-sweep`, and then a restore from rolled-back disks. The rows that had come back were erased, and so was a later write.

**Cause.** A fork counted as whole only up to its last checkpoint, which was of the epoch before. So that epoch's receipts counted as later orders, and the report that undid one was no longer read.

**Fix.** A fork is whole up to the start of its epoch at least, which that epoch's report gives.

**Cost.** One more read when a fork is restored.

**Test.** `TestKnownRestores`.
