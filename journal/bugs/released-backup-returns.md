# A released backup was held again after a restore

**Found** at e50b777 by a tester (a model): `released-backup-returns`.

**How it showed.** `backups` listed it for its whole term.

**Cause.** A release ends a hold with the next tick. The checkpoint that it makes due may come before that, and the restore took the hold for standing.

**Fix.** The restore judges the holds at that next tick.

**Cost.** None.

**Test.** `TestAReleasedBackupStaysReleased`.
