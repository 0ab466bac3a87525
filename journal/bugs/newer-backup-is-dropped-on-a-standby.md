# A backup that was newer than a standby was not used

**Found** by a tester (a model): `newer-backup-is-dropped-on-a-standby`.

**How it showed.** `restore --from` exited 0 with 2 of the backup's 100 points, and called it one of rolled-back disks.

**Cause.** Each of the archive's last files had to be live or dead in the backup. One that had been merged and collected since was neither.

**Fix.** That test is left out once the backup has collected a later tombstone. And a restore refuses, where it would have gone on without a backup that is no survivor's.

**Cost.** None, since the terms still show a fork.

**Test.** `TestABackupThatIsOverAGraceNewerThanACopyIsUsed`.
