# Suspicions that nobody has traced

Testers and developers (models) saw each of these, or read it in the code. None has a test, or a cause that is proved. Bugs that are shown are in [the known issues](../docs/known-issues.md).

None shows a loss or a wrong answer. They are delays, refusals, peaks of memory and faults of `status`. Only for the `audit` that exited with 3 can that not be told, since its findings were not kept.

| Part | What was seen | Its likely cause |
|---|---|---|
| The lead | Ingest of 2 million series at the full rate moved the lead over ten times in three minutes, on separate machines. | [Pauses that all writers shared](bugs/shared-pauses-send-the-lead-round.md) |
| The lead | A starved writer twice ended its successor's term. | [Old pre-votes](bugs/old-pre-votes-end-a-term.md) |
| Clocks | Rollups once paused for 18 s while all clocks were wrong. | [The store's clock was set back too](suspicions-refuted.md) |
| The lead | Rollups stalled for 20.2 s and 12.6 s with 3 of 5 writers up, syncs of 1.4 s and round trips of 0.5 s, on overloaded cores. | Not traced |
| The lead | One run of five writers with denied keys and paused leaders twice did not recover within 40 s, and `audit` exited with 3. Its logs were not kept, and eight more runs were clean. So were three more, each with eight paused leaders and denied uploads of rollups. | `audit` exits with 3 if a member does not answer, which fits a cluster that has not recovered. But it also does if a file is missing. |
| Links | On uplinks of 48 kbit/s that all of a node's connections share, 11 relayed writes failed with "has not answered a ping". | Not traced |
| Ingest | With 10.7 million points a second offered to a writer of two cores, one refusal in a hundred took 1.5 s, where the aim is 1 s. | The wait for a core begins only once the body has arrived. The sender may also have lacked cores. |
| Readers | For 20 s after a restore, learners moved between writers and zones, in three runs on busy cores. Two once followed another zone for 7 s at a load of 250. | Not traced |
| The lead | Nothing was saved for 68 s after a zone was wiped, in one run. A lighter run had 0.7 s. | Calls to the bucket timed out for want of cores. |
| The lead | Queries to a restarted leader once failed for 70 s. No log was kept, and five more runs were clean. | Other clusters shared its range of ports. |
| Memory | At 256 MiB, rollups of 20 tables of 300 fields, or of 800,000 series, were still 3 minutes late 170 s after an overload. A writer once peaked at 257 MiB, and a compactor at 260. | Not traced |
| Rollups | One gap between rollups was 15.4 s, when two leaders in a row had their writes held and were then stopped, on starved cores. It did not repeat. | Not traced |
| InfluxQL | Two queries were refused where a checker wanted an answer, on a table whose rollup was being cleared and set again. | The clearing or the retention may justify it. |
| Deletes | Half a delete a second left 120 parts pending, with only 2 or 3 rewrites open at a time on writers of 1 GiB. All finished. | Not traced |
| Status | `keelson_maintenance_late_seconds` was under 10 s while `wholeUntil` of a one-minute rollup was 87 s old. | That may be right for the width. |
| Status | Read only: nothing names readers that keep crashing and return within 10 s, or a compactor that always dies before its first claim. | [A member that a namesake replaces is not lost](bugs/compactor-that-dies-at-each-merge.md) |
| Memory | A writer with `--memory 384MiB` once peaked at 385 MiB, with 240,000 series. | Not traced |
| Tests | On four crowded cores, with every process stopped for 100 to 400 ms every few seconds, three tests of `e2e` had over 20 writes shed, and `TestTheMainJobSurvivesTheLeadersDeath` once waited 90 s in vain for a deleted file's object to go. | They run in real time, as did [those that were mended](bugs/tests-judge-the-hosts-pauses.md). The last failure was not traced; calls to the bucket had timed out. |
| Archive | With terms of 14 s, two runs trimmed nothing in four minutes, and two on a later commit did. | A manifest that an interrupted checkpoint had left. It was not checked. |
| Status | Four merges were listed as `failing` up to 5 minutes after the bucket had returned, in tables that keep a minute or less. | Only a delete is known to make such a job moot. |

## Tests that failed once at a load of 400

The whole suite ran beside the cases and a tester, on 32 cores. Each of these had passed an hour before at a load of 140.

| Test | What it said | What was done |
|---|---|---|
| `TestStepsOfMorePointsThanFitInMemoryAreAnswered` | 429 for want of memory, as once before | Its nodes share one heap, so the compactor's merges count against the reader. It now asks again while it gets 429, as a client does, and demands the same answer. That cause is inferred. |
| `TestAPagedReaderKeepsItsWatchesAndItsLimitThroughABulkLoadAndItsDrop` | The reader held 273 MiB of 256 | Nothing. It is like the known peaks of small nodes. |
| `TestAnOutageOfTheBucketLeavesNoHoldAndConfirmsNoRetry` | The node had not answered a ping | Nothing. |
| `TestUnfinishedMaintenanceOpensFromAReleasesCheckpoint`, from level 3 | The restore refused an object that the checkpoint does not list | Nothing. The old program probably sent an upload again that the test did not remove. |
