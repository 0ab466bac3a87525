# A standby lacked a backup that a restore had kept

**Found** by a tester (a model): `standby-lacks-a-backup-that-a-restore-kept`.

**How it showed.** After a restore that went back, and a move, a later backup was listed as held, and its objects were gone.

**Cause.** Such a hold keeps objects by their age, and the state lists them only once the sweep has found them. The mirror went by the list.

**Fix.** While such a hold stands, the mirror lists the cluster's bucket for the objects that it covers, copies them, and does not sweep them. No listing can tell an adopted original, so the restore leaves a list of those beside its report. A restore by an earlier release has left none. After a move, the hold also keeps such an original from the new cluster's sweep.

**Cost.** One listing of the cluster's bucket for each of the standby, until that hold ends.

**Test.** `TestAStandbyHasAndKeepsTheBackupsOfAHistoryThatARestoreHasEnded` and `TestABackupOfAnEndedHistoryKeepsAnOriginalThatAMoveHasCarried`.
