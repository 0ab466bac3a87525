# A review of the tests that changed with floods, trials and second thoughts

A model that had written none of the changes read the changed and deleted lines of the tests, of the simulator's and the model's checks, and of the benchmarks, from commit a3fa09d8 to 855e05a8.
It judged by reading, except where a count of runs is given. It ran no test on real processes and no planted bug, and it changed no code. Names omit `Test`.

No assertion that passed at the first commit has become an expected failure.

## Weaker

| What | How | Does the reason hold? |
|---|---|---|
| The test of a rogue learner's credentials | The rogue now refuses a certificate's calls by itself, so they no longer reach a writer. `AWriterRefusesWhatAFeedMayNotCarry` sends a commit, a mark, a removal and a transfer, but no delete and no retention. Only `AFeedCarriesOnlyItsRolesWork` has an order, and it calls the rule directly. | Yes, but the new test should send an order too. |
| The bound on refusals in `ALiveUndoGivesTheHistoryWithoutTheMistake` | It still demands two histories with an undo done for each with one refused. But every other seed now begins with an easy undo. By the author's counts, it allows 81 refusals where it allowed 65, and 64 occur. | In part. More undos are judged, and the test had not failed on its own seeds. But the margin comes from the workload, and nothing is refused less. A ratio of 2.4 would be about as strict as before. |
| `AStaleNodeDoesNotUnderstateAStandbysLag` | Its successor, `ANodeThatIsCutOffDoesNotUnderstateAStandbysLag`, covers the API and the metric, which is more. But it demands only a lag of at least the staleness, where the old one showed that 2 s and 10 s make 12. | Yes. The sum has moved to the server. |
| `RefusedBodiesAreReadOnlyWithinARation` | Of a flood, at least one second's ration must be read, where it was four. The ceiling fell from five to one and a quarter, and reading must resume afterwards. | Yes. The rule was changed on purpose, and the test pins the new one more closely. |
| The benchmark `endure` | It gained a mirror, and its load's files now state a size of one byte, since a mirror made room for files that have no objects. Its checks are unchanged. | Perhaps no longer. A later commit mended the mirror, and the easier load stayed. |

## Expected failures

| What | Verdict |
|---|---|
| `ThrottlingCausesNoBurstOfRequests` | As strict as at the first commit, with an aim of 1.2 times the budget and a ceiling of 1.5. In between, the aim was made an ordinary bound, which failed and was taken back. Only the seeds of its search differ. It shows 37.8 requests a second for 37.2. |
| `ARollupIsNeverLateBehindAThrottledLeaderOfThrottledWriters` | New, and the ordinary test beside it is unchanged. Its first seed waits 12 s. [The journal](../trials.md#a-throttled-leader-of-throttled-writers) has 2 late seeds of 400 before the changes to trials, and 5 of 300 after. That neither shows nor rules out that they made it worse. |
| `TheFirstBurstAfterAnOutageIsNotRefused` | Stricter. It was an expected failure, and demands the right result of the same input. |

## As strict, or stricter

| What | Why |
|---|---|
| The simulator's check of a repeated reservation | The line records who reserved a key, and judges nothing. A repeat made it look for a job that had landed. It now keeps the first record, and each upload is judged as before. |
| The operator's choice of deletes that a restore repeats | It goes by whether the backup obeys a delete, where it went by the index. These differ for a delete that was undone and later became final, which must now be repeated. |
| `AFoldReadsMergedFilesUntilItsWindowIsNearlyDue` | It demands exactly 20 reads, where it demanded exactly 30, and the same time for the landing. The 20 are eleven merges and nine flushes. |
| `ASlowPatternStopsWithItsClient` | It keeps both old paths, one by another statement, and adds the test of one tag. |
| `OneAilingMachineOfTheBucketOnlySlowsARollupOfManyFiles` | It allows 4 minutes for 6. |
| `AnAlertListsOnlyTheFlushesThatMayHaveItsSeries` | Half of its files now have stripes that rule nothing out. Either half alone would break its bound. |
| The queries' model | It draws tests of tags and of whole row groups too, and has one more plant. |
| The planted bugs | Their edits follow the code that moved. There is one more for restores, whose plants the histories of second thoughts may now find too. |
| The benchmark `overload` | Its checks are unchanged, and its latencies still count from when a post was due. Its senders keep their posts, have small send buffers and have a token each, so its figures do not compare with earlier ones. [The journal](../admission.md#what-a-refusal-costs) calls that a correction and no gain. |
| The mirror's two benchmarks of a first copy | They became scenarios that also check what was stored. |

Three new checks are less strict than they look.

- The histories of second thoughts take the cluster's word for when a delete has become final, and pass over an undo that it would refuse.
- `AReaderRefusesACertificatesChangeWithoutAWriter` takes any refusal as unreachable, whatever its text.
- The transcript of specs and values repeats its reads after a delete until they match, so it would not notice a delete that hides late.

## Could fail by chance

| Test | Why |
|---|---|
| `AWriterRefusesWhatAFeedMayNotCarry` | It sends its first write only once, to two writers on real processes. |
| `ALeaderThatIsThrottledMoreThanTheOthersGivesWayInTime` | It is unchanged and passed once. By its author's count, any change of timing has one chance in four to fail it. |
| `EveryRowOfMaintenanceIsMeasured` | It now has a mirror and series that churn, under faults and in real time. Its waits are a minute or more. It was not run. |

These new or changed tests run in simulated time. They were repeated on a very busy machine, and none failed.

| Tests | Runs of each |
|---|---|
| Ten of maintenance | 61 to 100 |
| Four of the mirror | 96 or 97 |
| The shedding of queries | 300 |
| Two of slow stores, and the first burst after an outage | 51 to 62 |
| Two of floods | 12 or 13 |
| The expected failure on a store that turns slow by chance | 2 |
| `ManySecondThoughts` | 3 |

The floods' figures vary from run to run. On a narrow link the other sender's p99 was at most 1.4 times the calm one, where 2 is allowed, and the flood saved at least 688 posts, where 621 are needed.
