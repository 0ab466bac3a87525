# Commits that wait for the archive stopped a new client's plain ones

**Found** by a tester (a model) of the clients, on real processes.

**How it showed.** While the bucket was down, four in five of a Go client's plain commits got no answer in 5 s, for as long as the outage lasted.

**Cause.** The client learned that a table's commits wait only from an answer, which came after 8 s, and only if the caller was still there. So they stayed in the lane of plain commits, and held all its places. It also marked every table of a change that had waited, for good.

**Fix.** A batch of the plain lane says so in a header, and a node refuses its waiting changes at once. The client sends those again in the other lane. It learns from an answer whose caller has left, which is all that helps with an older node. It marks a table only by a change that adds to that table alone.

**Cost.** A table's first waiting commit takes one more round trip. So does each that removes files or spans tables, unless one of its tables is known or it asks for `Archived`.

**Test.** `TestANewClientsPlainCommitsGoOnBesideThoseThatWait` and `TestABatchOfPlainChangesTurnsAwayOneThatWaits`.
