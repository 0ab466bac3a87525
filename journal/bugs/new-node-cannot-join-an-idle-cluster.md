# A new node could not join an idle cluster

**Found** by a tester (a model), on real processes. It was a regression.

**How it showed.** A new reader that reached the bucket by another endpoint joined after 115 s. Meanwhile it refused every write, and called the writers down or the bucket a copy.

**Cause.** Such a node talks only to writers whose witness it has seen change. Since writers learnt to rest, that happens every 2 minutes, and nothing that the node was allowed to do could wake them.
A new writer had the same wait. So had a damaged writer that is no voter, which waits for the witnesses to show that the others save.

**Fix.** The node calls those writers on a connection that carries nothing, and only ends their rest. The proof is the same as before: a writer that uses another bucket changes only that one.

**Weighed and not built.** The archive grows every 2 s even at rest. But it names no writer, so on a copy that clones of some directories run on, it would vouch for the originals of the others.

**Cost.** A node that is left running on a copy keeps the original from resting. A writer of an earlier release declines the call, so the wait remains until one has been upgraded.

**Tests.** `TestANodeAtAnotherEndpointJoinsWritersThatRest` and `TestADamagedWriterThatNoneMissesSeesThatRestingWritersSave`.
