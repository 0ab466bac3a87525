# Old backups crowded out the way back from an upgrade

Found by a tester (a model) of upgrades and commands: `old-backups-crowd-out-the-way-back`.

**How it showed.** A cluster below level 3 had taken 256 backups within their `--keep`. The finish held those, exited 1, and left the backup from just before it with no hold.

**Cause.** Below level 3 a hold waits in the bucket as a note, and nothing bounds the notes. The finish placed them oldest first, and stopped at the limit.

**Fix.** The newest go first. One that is past the delete grace, and so may have lost objects already, gets a place only while half of them are free. Otherwise such holds
would fill all 256, and refuse new backups for a week. A note with no place is dropped.

**Test.** `TestOldNotesCrowdOutNeitherTheNewestNorANewBackup`.
