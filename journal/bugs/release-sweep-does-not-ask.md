# `release-sweep` freed rows that were never taken back

**Found** by a review (a model). The runbook only said to run it last.

**How it showed.** The only objects of confirmed rows were deleted, with no question.

**Cause.** Nothing recorded whether taking back had run, or what it had left.

**Fix.** It notes its progress beside the report. `release-sweep` asks while an object may hold saved rows that were not taken back. Refused writes, and rollups that are made again, do not count.

**Cost.** A script that skips `take-back` needs `--yes`.

**Test.** `TestOnlyRowsThatWereNotTakenBackStandInTheWayOfTheSweep`, `TestRunbookRestoreAnOldBackup`.
