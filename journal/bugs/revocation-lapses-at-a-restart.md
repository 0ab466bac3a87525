# A revocation lapsed when a writer that missed the file restarted

**Found** by a tester (a model). While the only writer whose file listed a name was down, another that restarted took the credential again, and so did its readers.

**Cause.** What a node had heard was only in memory, and writers told each other only their own files.

**Fix.** Every node stores what it has heard in `revoked.json`, and reads that before it serves. Writers also pass on each other's lists, under the name of the writer whose file it is. That covers a new writer, and one that was down at the time.
Every node keeps the list with the highest version of each writer. A writer takes its versions from its clock, and goes past any of its own that it finds on its disk or hears from another.

**The first fix had no versions.** Lists added up until a process had heard their writer itself, and readers took their writer's sum. A new tester (a model) broke that both ways within the hour. A writer that had been paused ignored a newer list, and its readers lost the name. And a name that had been taken back returned from the disk of a writer that had been down.

**Limits.** A node with no directory knows only its own file until it reaches a writer. A node that sets its directory aside forgets the lists, since after a restore nothing else would end that of a writer which never returns.

**Cost.** A restart no longer clears a name whose writer is down. A node that was down when a name was taken back refuses it until it reaches a writer that knows better.

**Tests.** `TestARevocationOutlastsARestartWhileItsWriterIsDown`, which was an expected failure, `TestANodeThatRestartsAloneKnowsTheRevokedNamesAtOnce` and `TestAWriterThatNeverHeardARevocationLearnsItFromAnother`. For the versions: `TestANameThatWasTakenBackDoesNotReturnWithAWriterThatWasDown`, `TestAWriterThatHeardAnOlderListTakesNoNameAway` and `TestAWritersListCountsThoughItsClockWasOnceFast`.
