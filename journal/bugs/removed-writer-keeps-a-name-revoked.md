# A removed writer kept a name revoked

**Found** by a tester (a model). After `member remove`, a name that no file listed any more was refused until the other writers restarted.

**Cause.** Only a writer could take back [what it had told](revocation-misses-a-node.md), and a removed one never does.

**Fix.** Each second, a writer forgets the names of writers whose ids are retired and whose names no writer has taken over. Its readers and compactors then hear the shorter list.
Absence from the roster would not do: a roster that is behind also lacks a new writer, which tells its names once for each connection.

**Cost.** A name that only the removed writer's file listed is let in again. The manual says so.

**Test.** `TestAWritersRevocationsCountUntilItIsRemoved`.
