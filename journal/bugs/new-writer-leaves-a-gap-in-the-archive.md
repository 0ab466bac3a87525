# A new writer left a gap in the archive

**Found** by a tester (a model): `new-writer-leaves-a-gap-in-the-archive`.

**How it showed.** After 32 s of a silent bucket, an undo was refused for good, although three writers held every entry.

**Cause.** A writer resumed from a checkpoint whenever its own log did not reach the end of the chain.

**Fix.** Pulses say where each log begins. A writer resumes only if a majority lacks the entries, and not while a peer holds them and an order can be undone. A timer was rejected, since it would run out during the outage.

**Cost.** If the only writers with the entries cannot use the bucket, no write is confirmed while an order can be undone. Builds of level 5 do not say what they hold.

**Test.** `TestANewWriterLeavesTheArchiveToOneThatHasItsEntries`.
