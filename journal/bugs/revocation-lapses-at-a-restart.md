# A revocation lapsed when a writer that missed the file restarted

**Found** by a tester (a model). While the only writer whose file listed a name was down, another that restarted took the credential again, and so did its readers.

**Cause.** What a node had heard was only in memory, and writers told each other only their own files.

**Fix.** Every node stores what it has heard in `revoked.json`, and reads that before it serves. Writers also pass on each other's lists, under the name of the writer whose file it is. That covers a new writer, and one that was down at the time.
Stored and passed-on lists add up until the process hears their writer itself. From then on only that writer's word counts.

**A wrong guess.** An earlier note held that lists which are passed on need versions, or no name could be taken back. The last rule does without them.

**Limits.** A node with no directory knows only its own file until it reaches a writer. A writer that sets its directory aside forgets the lists, since after a restore nothing else would end that of a writer which never returns.
A writer that has heard another and is then cut off from it alone learns of its later names only once that link is back.

**Cost.** A restart no longer clears a name whose writer is down. A node that was down when a name was taken back refuses it until it reaches that writer.

**Tests.** `TestARevocationOutlastsARestartWhileItsWriterIsDown`, which was an expected failure, `TestANodeThatRestartsAloneKnowsTheRevokedNamesAtOnce` and `TestAWriterThatNeverHeardARevocationLearnsItFromAnother`.
