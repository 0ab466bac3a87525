# Going forward lost the rows that an undo had brought back

**Found** by a tester (a model): `going-forward-after-a-backup-loses-undone-rows`.

**How it showed.** After a restore of a backup from between a mistake and its undo, going forward gave 0 of 1,000 rows.

**Cause.** A restore from a backup placed no hold, since the backup has one. That keeps only the backup's live files, and the file had a tombstone there.

**Fix.** Every restore that may give something up places the hold, whatever its reason.

**Cost.** Old objects stay until the sweep is released, after a backup or on a copy too.

**Test.** `TestTheWayForwardIsHeldAfterABackupWithNoHoldOfItsOwn`, and a plant for the seeded test.
