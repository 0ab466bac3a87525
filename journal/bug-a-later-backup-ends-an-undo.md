# Restoring a backup from after an undone delete erases its rows again

**Open.** **Found** by `TestManyRestores`, at seed 9101927. Seed 9303106 has the same steps with a delete. Both still fail.

**How it showed.** A restore undid a drop. Before `take-back`, a backup from just after the drop was restored. The dropped points never came back, and nothing said so.

**Cause.** The second source has obeyed the delete. It has the objects as tombstones, or as files with the delete pending, so they are not unlisted and `take-back` does not see them.

**Done.** The restore now says so before it asks. That is no fix.

**Possible, and not tried for lack of time.** Report those objects as unlisted, keep their tombstones until the sweep is released, and keep the delete marked as undone for `take-back`.

**Test.** `TestAnUndoOutlastsARestoreOfABackupFromAfterTheDelete`, expected to fail.
