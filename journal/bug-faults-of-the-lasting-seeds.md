# Faults of the lead that the lasting seeds showed

**Found** by the simulator: [the lasting phase](lasting.md) left about one timed seed in a hundred failing. The causes were traced, and most fixes made, for a version that was never released. They are ported here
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

## Checks

- `checkAnswered` allows 15 s for every request again, where a long change had 31. **The cost:** a node gives up on a long change after 14 s, not 30, and its outcome is then unknown until it is sent again.
- The throttling test has its limit of 2.5 times again, beside the budget.
- `checkRestartTerm` is unchanged. Its alarm came from a pulse that was made between a writer's clearance and its new term, which it now notes at once.
- A restart's leap over millions of terms counts as one new term.

A second reader (a model) found that an exception in `noteRecovery`, for a directory whose namesake has been admitted, suspended other checks too. It is gone, and the default seeds pass without it.
