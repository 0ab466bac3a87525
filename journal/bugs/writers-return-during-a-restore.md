# Writers that started during a restore confirmed commits that were lost

Found by a tester (a model) of the core: `writers-that-return-during-a-restore-lose-changes`.

**How it showed.** All writers were dead, and a restore took 6 s to upload its state. Meanwhile a supervisor started them. They confirmed 12 commits, which were gone when the restore exited 0.

**Cause.** A restore looks for life for the last time before it replaces the head, and replaces the claim only after its uploads. A writer took the claim alone as proof that its epoch stood.

**Fix.** A sight of the epoch now reads the head too, and fails if that is of a later epoch. For writers that looked just before, the restore asks again once it has replaced the head, and fails if one has started or
gone on. Each side shows itself before it looks for the other, so one of them sees the other. The restore asks before that write too, when it can still stop with nothing changed.

A tester (a model) of that fix found that writers on new addresses still slipped through, in `writers-on-new-addresses-slip-into-a-restore`. They looked before their first witness had shown them.
Now only a look that follows that write ends the doubt, and a writer whose bucket answers is not ready until then.

**Cost.** When most writers start at once, changes wait for three calls to the bucket, of which one is a write. Those run beside the election. A restore that fails at its second look has fenced the old cluster, and must be repeated. It also watches for 45 s if a writer runs with no state, as one with a damaged directory does.

**Tests.** `TestWritersThatStartInTheMiddleOfARestoreConfirmNoCommit`, `TestARestoreFailsIfAWriterStartsBeforeTheHeadIsReplaced`, `TestWritersThatHaveStoredNoWitnessSinceTheirStartConfirmNoCommit`.
