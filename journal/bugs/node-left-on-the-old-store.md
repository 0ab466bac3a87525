# A node that a move left on the old store joined the cluster

Found by a tester (a model) of the operator's tools: `node-left-on-the-old-store-after-a-move`.

**How it showed.** A cluster moved to another store with the same bucket name and prefix, and one node kept the old `--s3-endpoint`. As a writer it
confirmed points whose objects only the old store had. As a compactor it merged 40 files into the old store, and the leader deleted the inputs from the new one.

**Cause.** A node doubted its bucket only when its own place had changed, and the straggler's had not. The handshake compared the bucket's name, but not the endpoint.

**Fix.** The answer to a call names the whole place. If that differs from the caller's, the caller reads that writer's witness in its own store, and
hangs up unless the witness names the same place. The old store has only witnesses from before the move. Every message leaves on a connection that its sender
has dialed, so a straggler says nothing to anyone, and its `/readyz` says why.

Doubting at every start was weighed. It would make each restart wait for a witness to change, about a second.

**Cost.** One read for each other endpoint that the writers use. With differing endpoints and a silent store, a dial takes 2 s longer.

**Test.** `TestAWriterThatAMoveLeftOnTheOldStoreTalksToNobody`.
