# A slow delete on a wide table held up the deletes of every other table

**Found** by a tester (a model): `wide-delete-holds-up-other-tables`. It came with the fix of [rewrites' memory](small-merges-fill-a-writer.md), and is in no release.

**How it showed.** While a delete worked through 28 files of 400 flags on a slow bucket, one on a table of ten points took 31 s. It used to take 0.2 s.

**Cause.** Rewrites reserved memory from one semaphore, which serves in order of arrival. A small rewrite that had room waited behind every large one that had none.
Comparisons had the same shape.

**Fix.** `sharedMemory` makes a backlog wait in front of that semaphore. One table gets three quarters at most, and so do all large reservations together. The small delete takes 0.1 s.

**Wrong guess.** That capping each reservation at three quarters leaves room. It does only until a second one waits.

**Cost.** A wide table that is alone has 768 MiB for its rewrites, not 1 GiB.
A large rewrite, or any beside two backlogs, may wait for those that are running.

**What it broke.** With 3 s for each read, the wide delete took 94 s in place of 14, and `status` raised `delete_late`. Two rewrites at a time held all of the room while they waited for the bucket.
A rewrite now reads a lone file of up to 8 MiB whole before it reserves, and the delete takes 13 s. A larger file is still read within its reservation.
Reserving at the first decoding was rejected: a rewrite would then wait while it held a long footer, which one that has the room may need.

**Tests.** `TestRewritesOfSmallFilesHoldNoRoomWhileTheyWaitForTheBucket`, `TestABacklogOfWideRewritesHoldsUpNoOtherTable`, `TestNoBacklogTakesAllOfASharedMemory`.
