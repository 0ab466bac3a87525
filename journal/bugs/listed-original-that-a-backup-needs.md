# `job deletes` asked for an original that a backup needed

**Found** by a tester (a model): `job-deletes-lists-an-original-that-a-backup-needs`.

**How it showed.** An erasure finished while a hidden delete kept an original live. A backup was taken, and the original then left the catalog. The erasure listed it for deletion, and the backup's copy had 0 of 89 rows.

**Cause.** Only a delete on a rollup was thought able to finish before an original leaves. So for the table's own deletes the original's tombstone was not looked at.

**Fix.** No original is listed before its own tombstone has been collected, which waits for the grace and for every backup that lists it.

**Test.** `TestAnOriginalIsNotFreeBeforeItsOwnTombstoneIsCollected`.
