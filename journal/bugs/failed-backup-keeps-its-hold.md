# A backup that failed kept its hold

Found by a tester (a model) of the operator's tools: `failed-backup-keeps-its-hold`.

**How it showed.** On a full disk `keelson backup` exited 1, and `keelson backups` listed it as held for 7 days. After 256 such failures every backup was refused.

**Cause.** The hold is placed before the first byte is sent, so that no whole file lacks one. Nothing undid that.

**Fix.** The command releases the hold on any failure, also after an interrupt, or else names it. A command that is killed outright still leaves its hold.

**Test.** `TestABackupThatFailsHoldsNothingAndTouchesNoOtherFile`.
