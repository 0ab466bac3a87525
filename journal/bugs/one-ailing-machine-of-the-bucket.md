# One ailing machine of the bucket stops all rollups

**Found** in [the run at full size](../where-the-time-goes.md#past-the-limit), where no window became whole for seven minutes. It is fixed in the simulator, and that run was not repeated.

**How it shows.** In the simulator, nine requests in ten time out for a quarter of the keys, for every writer alike. With another machine ailing every 30 s, the lead moved one to five times in 90 s, and a rollup of 24 files did not land in three minutes in 11 seeds of 12.

**Causes.** There were two, and each shows by itself.

- The race for the bucket compared unlike keys. Each writer calls its own witness, and reads the ledger between. A leader that was waiting for a key on the ailing machine lost to followers that had turned to their own.
  Its successor then met the ledger in its turn.
- One read that failed four times ended its job, with all that it had read. The next attempt needed the same keys, and the waits between attempts grew to 30 s.

**The fix.** A call that is slow to answer is joined by up to eight calls of fresh keys, and the first answer counts for the writer's health. With four, all lay on the ailing machine once in 400 times, and that still moved the lead. A job makes a failed read again while any of its others has succeeded within 30 s, plus the time that it has put in. With a flat 30 s, one seed of 60 still took over three minutes.

**Two long tails were found later,** each in about one seed of a hundred.

| Seed | What happened | The fix |
|---|---|---|
| 453 s | After 50 s of reads, the upload and its one copy both met the ailing machine. Their seals took 150 s, and then all was read again. | The upload goes on at fresh keys. That seed takes 52 s. |
| 345 s | The first file lay there, so no read had succeeded, and twelve attempts ended after 4 s each, with growing waits between them. | A first read that fails slowly is made again for 30 s. In a long outage of that kind each attempt now costs more, so the wait between attempts can grow to its limit of 5 minutes. |

The test's limit was first 3 minutes, then 6, and is now 4. Each ailing file costs about 10 s by chance, and a seed may draw twelve. By that estimate one seed in 300 needs over 3 minutes, with no further fault.

**Not built.** Followers could call the leader's key too. All writers would then look sick for one key. On a store that takes one write of a key in a second, they would also hold the leader up.

**What is left.** Rollups are still slow, by a minute in the median for those 24 files, which the simulator's executor reads one by one. The head and each input have only one key. An ailing machine that fails requests at once, and not by silence, can still move the lead once, to a writer whose witness lies elsewhere. So can [the moment at which a second machine begins to ail](../trials.md#what-is-left).

**Tests.** `TestOneAilingMachineOfTheBucketCostsOneRoundAtMost` and `TestOneAilingMachineOfTheBucketOnlySlowsARollupOfManyFiles`.
