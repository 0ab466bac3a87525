# A slow delete on a wide table held up the deletes of every other table

**Found** by a tester (a model): `wide-delete-holds-up-other-tables`. It came with the fix of [rewrites' memory](bug-small-merges-fill-a-writer.md), and is in no release.

**How it showed.** While a delete worked through 28 files of 400 flags on a slow bucket, one on a table of ten points took 31 s. It used to take 0.2 s.

**Cause.** Rewrites reserved memory from one semaphore, which serves in order of arrival. A small rewrite that had room waited behind every large one that had none.
Comparisons had the same shape.

**Fix.** `sharedMemory` makes a backlog wait in front of that semaphore. One table gets three quarters at most, and so do all large reservations together. The small delete takes 0.1 s.

**Wrong guess.** That capping each reservation at three quarters leaves room. It does only until a second one waits.

**Cost.** A wide table that is alone has 768 MiB for its rewrites, not 1 GiB. In the case, with 3 s for each read, its delete takes 94 s. It took 50 s before this fix, and 14 s before rewrites were charged.
A large rewrite, or any beside two backlogs, may wait for those that are running.

**Tests.** `TestABacklogOfWideRewritesHoldsUpNoOtherTable`, `TestNoBacklogTakesAllOfASharedMemory`.
