# A roll failed a dozen writes through readers

**Found** by a tester (a model), as a suspicion.

**How it showed.** Eight clients wrote through two readers while three writers were rolled from the third release. 12 writes got 503. With the readers rolled first, one did.

**Cause.** A reader cannot try a second writer once the body has gone. One of the third release picks any writer that takes a connection, and one that had just started refused, since it had not caught up.
Any reader also lost a write whose stream crossed the GOAWAY of a writer that was stopping.

**Fix.** A writer that has yet to catch up for the first time holds a request that was passed on, for up to 1 s. A reader sends the body only when the writer asks for it, so a stream that is turned away can go elsewhere.
Keeping a copy of each body would have done that too, and would have taken up to 1 MiB for each request. Both rolls then gave no 503.

**What is left.** A reader of a released program can still lose the race with a GOAWAY. Its client gets 503, and sends the write again.

**Cost.** One more round trip for each write through a reader.

**Test.** `TestAWriteThatIsPassedOnWaitsForAStartingWriter`, `TestAWriteThatCrossesAWritersFarewellIsSentAgain`.
