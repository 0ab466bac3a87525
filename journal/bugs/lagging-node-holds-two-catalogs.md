# A node that fell behind held two catalogs

**Found** by a developer (a model) at the design scale: when a zone came back, about 30 of 399 learners ran out of memory.

**Cause.** A node that has fallen off the log serves its old state while it loads the new one, and the load copied every block, though nearly all were the same.

**Fix.** Blocks are immutable and named by their digests. A load now keeps the old state's block wherever the digest matches, from a checkpoint or from a writer, so it needs room
only for what has changed. The state's hash is checked as before.

**Not done.** It still fetches every pack, and a learner still loads the writers' ids before it drops them. The design scale was not run again.

**Test.** `TestAStateThatIsLoadedBesideAnOlderOneSharesItsBlocks`.
