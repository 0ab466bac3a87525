# An old disk was set aside just as another writer froze

Found by a tester (a model) of the core: `old-disk-is-set-aside-beside-a-frozen-writer`.

**How it showed.** Of three writers, one came back on an old disk while another froze. It set its directory aside, and its new id could not be admitted
without the frozen voter. Two writers were up, with the bucket, and saved nothing.

**Cause.** The leader says whether it can spare a writer, by who has spoken in the last 500 ms. The restarted writer acted on that, though it had never heard the third itself.

**Fix.** If the others are a bare majority, each of them must speak after the disk has proved old. If one has not within 300 ms, the disk stays, and catches up in a new term.
A writer that fails after that is a second fault during a replacement, which P4 describes.

**What failed.** Never setting an old disk aside is simpler, and would delete two fields of the pulse. But it costs an election each time, and three tests hold that
a lost disk is replaced under the same leader. Counting the speakers by this node's own voters failed for a copy from before it joined, which knows none.

**Cost.** Up to 50 ms before a replacement begins.

**Test.** `TestAnOldDiskIsKeptIfAnotherWriterHasJustFrozen`.

Two tests on real sockets demanded that an old disk be replaced. On a busy machine a handover, or now a silent peer, sends the writer the other way, and one failed so.
They demand that the disk is found old, by either way, and that nothing is lost. The simulator's tests still demand the replacement.
