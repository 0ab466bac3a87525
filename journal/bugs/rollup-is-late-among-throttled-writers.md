# A rollup was late among throttled writers

**Found** by the simulator. The bucket refuses a bare majority three requests in ten, and its leader nine.

**How it showed.** In about one seed of a hundred a rollup waited for over 10 s. The strict test had been replaced by one that allowed 9 late seeds of 200.

**Causes.** A trace of each request of the late seeds showed five, and most had nothing to do with trials.

| Cause | Fix |
|---|---|
| The new leader's limit on its writes sank to 5 a second, and the archive, which always went first, took them all. An upload waited 4 s for its turn. | Under a limit, the archive goes first only every other time. |
| Against a poor pass a round of the match has 46 runs, which were 40 ms apart. | A round takes the same time, however wide it is. |
| Half of the follower's last calls had failed by bad luck, so it made no trial for 5 s. | It tries if the leader's fail far more often. The pulse has that count. |
| The leader lost a match, got one step through, and the loss was forgotten. | A loss outlasts a break of 1.5 s. |
| Near the floor of the limit a job gave up after three refusals, most of which it had spent in its own queue. It then needed seals and a back-off. | It is patient while the store takes most requests. |

Each row below adds to the one before. They give the longest wait of a rollup in each seed, in simulated time.

| Build | Seeds | Median | p99 | Worst |
|---|---|---|---|---|
| Before | 400 | 4.0 s | 9.7 s | 11.4 s |
| The archive's turns | 500 | 4.0 s | 8.0 s | 12.5 s |
| The shorter round | 1,000 | 3.0 s | 7.6 s | 11.7 s |
| The follower's trial, and the loss that stays | 1,500 | 2.9 s | 6.7 s | 9.96 s |
| The patience | 1,000 | 2.8 s | 6.7 s | 8.8 s |

Refusals that come by chance can fall badly for any length of time, so no build can be on time in every seed.

**Cost.** A throttled node's archive gets half of a low limit, where it had all.

**Tests.** `TestALeaderThatIsThrottledMoreThanTheOthersGivesWayInTime` is back as it was, and the search for a late seed is gone. `TestUnderALowLimitTheArchiveLeavesTurnsForTheOthers` and `TestAJobOutlastsTheWaitsForALowLimitIfMostRequestsGetThrough` show the first and the last cause.

**Two marked seeds** of other scripts no longer miss, but nothing here aimed at them. In 150 seeds each, a store that fails six calls in ten cost no term, and throttling raised the requests at most 2.33 times, where 2.5 are allowed.

Another seed of `TestOnlyNewTermsAddToTheLedgersPace` then wrote the ledger 217 times for 216. The pace let each term make 21 writes at once where 20 were meant, which left the script no margin. It now allows 20. The one write beyond that was not traced.

The miss of the requests came back on another build, with 440 for 430, and the next redrew it again. In its trace the leader had no call get through for 1.5 s, twice and by chance, and four followers' trials of the gate failed. That looks just like a fault of the leader's, and no fix was tried.

**Not all of it is gone.** A tester pointed out that the strict script's few seeds would miss a bug of one in a hundred. The first 200 seeds were then played on the final build, and one was late. So the wide search is an expected failure again, beside the bound on the share. That seed has not been traced.
