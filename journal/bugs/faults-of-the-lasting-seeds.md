# Faults of the lead that the lasting seeds showed

**Found** by the simulator: [the lasting phase](../lasting.md) left about one timed seed in a hundred failing. The causes were traced, and most fixes made, for a version that was never released. They are ported here
without its speed work. A change shifts all later draws, so a failing seed cannot be kept as a test, and the rate over fresh seeds is the measure.

| Cause | Fix | Test |
|---|---|---|
| Raft reopens the log 750 ms into a transfer, so a far successor never had all of it | The log stays closed, and the deadline moves on while the successor catches up | `TestAHandoverOnLongLinksUnderLoadTakesOneTerm` |
| A transfer to a writer that saved nothing was carried out again in each term | It is answered with an error | `TestATransferToAWriterThatSavesNothingIsTriedOnce` |
| A leader committed, and its answers were lost | From level 4, answers are timed like entries | `TestALeaderThatCommitsAndAnswersNobodyGivesWay` |
| Each fault that healed just after its failover doubled the wait for the next | The margin for a near miss is fixed | `TestFaultsThatHealAfterTheirFailoverLengthenNoWait` |
| Raft resent entries that a peer had, or that were still crossing | One memory of what was sent replaces three | `TestALargeChangeCrossesANarrowLinkOnce` |
| Under throttling, finding out who fails made four times the requests | A writer that fails slows down, and tries a key that nobody writes | `TestThrottlingDoesNotMultiplyTheRequests` |
| A leader's first jobs paused it before it could learn of that | It asks for 100 ms of patience while they compute | `TestALeaderAsksForMorePatienceOnlyWhileItsMaintenanceComputes` |
| Two terms each had a credit of 32 writes of the ledger | A credit of 20 | The seeds |
| The lead went to the one quick disk, whose writer had another fault | A candidate counts as no quicker than the median | The seeds |
| A trial's eight runs were in series: 11 s on a slow bucket | Two run at once | The seeds |
| The only sound writer was cut off from a leader that could not maintain | The lead goes to a follower that reaches it | The seeds |
| A bucket that came and went ended each race before it was won | Its outages add up against a writer with no trouble | The seeds |
| A voter backed a second candidate while its first waited for a disk, or took a waking leader's entries | It ignores pre-votes until its ballot ends, and entries for 30 ms | The seeds |
| A writer that kept crashing had the longest log | For 10 s it stands last | The seeds |
| One lost request held up an upload's check or the probe for 10 s | Each is sent again | The seeds |
| A leader with no bucket handed over to a writer whose disk had stalled | That rule now asks, as the others do, whether the successor is worse off | `TestALeaderWithNoBucketHandsNothingToAStalledDisk` |
| A leader that woke refused its vote, and the candidate then gave up a ballot that it was winning | Only a rival ends a ballot early | `TestARefusalEndsNoBallotThatCanStillWin` |
| The ranking went by each writer's worst strain. On slow disks that was the disk for all, and hid who had no bucket or CPU | It leaves out what all share | `TestSlowDisksHideNoOtherStrainFromTheRanking` |

## What is left

Before the last three rows, 4 of 1,500 fresh seeds failed. Two are the first two of those rows, and one was a stray transfer of the search's own. In the fourth, a leader's disk stalled, and its successor's bucket
had just turned slow and its executor knew no file. Each gave way in its time, and the times added up to 11.8 s. A successor's executor cannot be judged before it has work, so that is a known issue: `TestARollupIsNotLateBehindTwoFaultyLeaders`.
With those rows, the 1,500 lasting seeds from 720,000,000 are clean, in the only full sweep that was made.

## What did not reproduce

- **The ledger at eight writes a second.** No seed was kept, and none of the later ones shows it. One process makes five a second and 20 more in each term, and only a write on the last ETag lands, so copies add nothing.
  Eight takes seven terms in 45 s. `TestOnlyNewTermsAddToTheLedgersPace` holds that bound.
- **A writer that is starved and paused ends its successor's term.** 2,880 pauses of up to 600 ms in the simulator, with the lead given back 72 times, ended none. By reading, a candidate that is paused
  after a majority has granted its pre-vote does so when it wakes. That majority had given up on the successor, so it too must have been held up. That [is fixed](old-pre-votes-end-a-term.md).

## Checks

- `checkAnswered` allows 15 s for every request again, where a long change had 31. **The cost:** a node gives up on a long change after 14 s, not 30, and its outcome is then unknown until it is sent again.
- The throttling test has its limit of 2.5 times again, beside the budget.
- `checkRestartTerm` is unchanged. Its alarm came from a pulse that was made between a writer's clearance and its new term, which it now notes at once.
- A restart's leap over millions of terms counts as one new term. No more leaps are forgiven than there were restarts.
- The phase is always timed. It waits for a transfer that an earlier fault has yet to ask for, whose term it had held against the product. Its time now includes the seconds in which links grow long.

A second reader (a model) found that an exception in `noteRecovery`, for a directory whose namesake has been admitted, suspended other checks too. It is gone, and the default seeds pass without it.

## Two faulty leaders, traced

One of that test's six seeds takes 10.4 s. The stalled leader stays 2.7 s, since a slow follower's mean wait counts as a strain of 4, and the leader must be four times worse. Its successor stays 4.3 s.
The third needs 3.1 s for its first rollup, with syncs of 0.4 s. Two cuts were weighed, and neither was built. Each saves about 0.7 s, and two leaders that each take their 5 s would still be late.

- A dead disk gives way to any live one. Disks that all turn slow at once would then move the lead.
- A voter's acknowledgement of a longer batch is held until all of it has evidence, which can delay a commit by a sync. It could be released up to the proven index, but that is the code on which P1 rests.

## A faulty leader on a slow bucket

A second sweep, of the 1,500 lasting seeds from 910,000,000 at 5a8cfa5, had one failure: a rollup took 10.1 s. A bare majority had a bucket that took nearly half a second a call, and its leader could not read.
Aimed at, that case takes 7.5 to 11.5 s, and up to 15.5 s if the leader's writes are denied. Each commit is then a write of the ledger, so even a sound rollup takes over 3 s.
The failure and its record, the two trials, the election, the seals and the second attempt are over twenty calls in series, and no single one is a large part. [Wider rounds](throttling-hides-a-denial.md) have since cut the denied case to 10 to 13 s. That is a known issue: `TestARollupIsNotLateBehindAFaultyLeaderOnASlowBucket`.

## Later sweeps

| Commit | Lasting seeds | Failures |
|---|---|---|
| 3cb77bb | 875 from 920,000,000 | Nothing was saved for 11.5 s, which [is fixed](starved-writer-rests-too-long.md). A rollup took 11.1 s behind two faulty leaders on slow disks. |
| Just before b6389aa, with its change | 1,500 from 930,000,000 | Two rollups were late: behind [a leader with the only quick disk](quick-disk-keeps-the-lead.md), and behind [a long match](throttling-hides-a-denial.md). |
| c70d976 | 1,500 from 942,000,000 | Two writers exited on [a twice damaged snapshot](flipped-snapshot-format.md), which is fixed. A rollup took 11.5 s behind two faulty leaders. |
| ce68ef2 | 1,000 from 943,000,000 | A rollup took 10.3 s behind two faulty leaders. Another took 13.4 s, which [is fixed](busy-followers-keep-a-bad-bucket-in-the-lead.md). |
| e654b57 | 200 from 950,000,000 | None |
| 5962339, with the three changes up to a6ba74e | 1,300 from 952,000,000 | None |
| Before [the review of the eased tests](../eased-tests.md) | 1,625 from 977,000,000 | Three, which that page describes. Each is a known issue. |

About one lasting seed in 750 fails, most often with a late rollup. None of these sweeps saw a loss or a wrong answer.
