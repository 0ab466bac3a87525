# A node that missed the file took a revoked credential

**Found** by a reviewer (a model), and admitted in the manual. A tester (a model) found two more ways in which a name was let in again in silence.

**Cause.** Each node went only by its own `revoked`. And the reading of UTF-16 dropped all zero bytes, so a file that a power cut had filled with them counted as empty, and a name that PowerShell appended to a line with no end was joined to it.

**Fix.** A writer tells the other writers the names in its file, and tells its readers and compactors those of all writers. They travel in a keepalive when a connection begins and when they change. An earlier release passes over that field.
A run of zero bytes is reported as damage, and the names so far stay revoked. A change of encoding ends a line.

**A wrong guess.** An earlier note held that only the replicated state could carry the list, which would have needed a command and a level. That would also reach a node that starts with no file and no writer. That case is left. [A restart while the writer with the file is down](revocation-lapses-at-a-restart.md) was fixed later.

**Limits.** Nobody takes a writer's word against a writer's certificate: one mistake would cut the links that must carry its correction. `echo >>` after a line with no end still joins two names, since the result is a sound name.

**Cost.** To take a revocation back, every writer's file must drop it.

**Tests.** `TestARevocationReachesANodeThatMissedTheFile`, `TestARevocationAtOneWriterReachesEveryNode`, `TestANameThatAWriterTellsCountsUntilItIsTakenBack` and `TestARevokedNameOutlastsDamageToItsFile`.
