# A promotion forgot a revoked token

**Found** by a tester, with the case `promotion-forgets-a-revoked-token`. After a planned move, the new nodes took a revoked token for good. So did a new reader that reached no writer, in `new-reader-takes-a-revoked-token`.

**Cause.** The names lived only in the nodes' files and data directories.

**Fix.** The leader keeps them in `_keelson/revoked`, which the mirror copies. The record travels between nodes as one more writer's list. Its names from an earlier epoch stay until a writer's file has listed and then dropped them, since a file that never had a name says nothing of it. A node with no list of its own takes no token until it has read the record, or heard a writer.

A value in the log was the other option, and would have needed no copying. But a new reader starts from a checkpoint, which is up to 30 s old, and a restore that goes back would have taken revocations back. To take no token before the first writer would have ended queries on new readers while no writer runs.

**Cost.** One read of the bucket for each start of a node, for each term, and every 2 s by a mirror. To take a name back needs a leader and the bucket. The record is written from level 8 on.

**Test.** `TestARevocationOutlivesARestoreUntilAFileTakesItBack`, `TestANewReaderLearnsTheRevokedNamesFromTheBucket`, `TestANodeTakesNoTokenUntilItKnowsTheRevokedNames` and `TestAStandbyHasTheRevokedNames`.
