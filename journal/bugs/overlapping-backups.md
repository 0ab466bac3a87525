# A slow backup spoiled a checked one of the same name

Found by a tester (a model) of the operator's tools: `overlapping-backup-spoils-a-checked-one`.

**How it showed.** A stuck `keelson backup FILE` was run again. The second run wrote and checked the file. The first then wrote its older state into it, and the file restored that with no error.

**Cause.** Both runs opened `FILE.tmp`, so they held one inode. The name was checked only at the start. A user's own `FILE.tmp` was overwritten too.

**Fix.** Each run writes and checks a file of its own, takes the final name exclusively, and renames. A hard link would do both at once, but network and FUSE file systems often have none.

**Tests.** `TestOfTwoBackupsUnderOneNameTheFirstToFinishStays`, `TestABackupThatFailsHoldsNothingAndTouchesNoOtherFile`.
