# A reader went on trusting a revoked writer

**Found** by a tester (a model): 15 s after the revocation, a reader still showed its clients' tokens to the writer, and confirmed reads on its word.

**Cause.** Only the end that had accepted a connection checked it again. A stolen node has no reason to close its own.

**Fix.** The end that dialed now checks each second too: on the links between peers, and on the relay's connections.

**What is left.** The Go client checks a node only when it connects, and so does a node that asks another in its own name.

**Cost.** One check of a certificate each second for each such connection.

**Tests.** `TestRevokingANodeCutsItsOpenLinks`.
