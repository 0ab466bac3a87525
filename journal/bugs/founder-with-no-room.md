# A nearly full writer kept a restored cluster from forming

**Found** by a tester (a model): `nearly-full-founder-blocks-the-restored-cluster`.

**How it showed.** The first writer to start after a restore had 3 MiB free. The four others waited for it for good.

**Cause.** It put its id into the claim before it found that it could not save the first state. The founder of a new cluster did the same.

**Fix.** A writer takes a claim only if it has room for the first state. To save that state first was weighed, but a writer that lost the race and crashed would keep a first state that is not the cluster's.

**Cost.** One read of the restore's manifest. A disk that fills between the check and the save still blocks the others until it has room.

**Test.** `TestAWriterWithNoRoomLeavesTheFoundingToAnother`.
