# Tests judged the host's pauses

**Found** by full runs on a crowded host, and by a developer (a model) who stopped the test programs for 100 to 400 ms every few seconds, on four crowded cores.
That was done to the root package, `client`, `internal/node`, `internal/server`, `internal/cli` and `e2e`. In each row the product was right.

| Test | Cause | Replacement | What it still catches |
|---|---|---|---|
| `TestWritersThatMoveToARatherSlowBucketSaveWithinTenCalls` took 15.5 and 16.1 s | It counted calls by the wall clock, so each pause counted too. | It runs in the simulator with the same ceiling, and takes 12.3 s. | [A probe after the election](move-waits-for-its-probe.md) takes 18.3 s. |
| `TestAnOutageThatTheMachineRanThroughIsMadeUp` waited in vain | Destructive time gains at most twice the time that the leader is awake. A process that runs for less than half of the time never catches up. | It runs in the simulator, with an outage of 10 s in place of 1 s. The lag must be under 250 ms, where it was 500. | A writer that ignores `boot.json` stays 10.1 s behind. |
| `TestResignHandsOver` got "context deadline exceeded" | A resignation gives up after 3 s of wall time. | It runs in the simulator, and allows 500 ms. | A resignation that returns at once. |
| `checkNoCommit`, which six tests of `internal/node` use, got a refusal that did not name the bucket | The majority was also silent for a moment, and the refusal said that. | Every attempt must still be refused for want of a majority, and it waits for one that names the bucket. `TestWritersThatRestartWithoutTheBucketBlameItAtOnce` demands that of the first attempt, in the simulator. | A refusal that does not name the bucket. |
| `TestRandomQueriesAgreeWithInfluxDB` got `no_majority` | Each of its 1,600 queries was linearizable. A sole writer confirms each such read in the bucket, and refuses it if that takes too long. | One linearizable read follows the history, and the queries then ask for no confirmation. | The comparison is unchanged. |

**The random queries.** The exact refusal was not reproduced, and the test keeps no logs. Pauses were not tried, and a seventh of a core did not fail it.
A stall of the disk for 5 s during the queries gave `no_majority` with other words in 2 seeds of 12, and in none of 12 without the confirmations. Such a stall while the history is written still fails the test.
A filter that answered every sync of the test's process at once was tried for the whole package. Stalls still failed the test, so it was dropped.

**Tried and taken out.** Three tests of `e2e` had over 20 writes shed. A writer that has lost 18% of two seconds must shed, and 20 repeats cover only 2 s of that.
So the test's own process measured its pauses with the writer's meter, and did not count a shed write while it starved. Under bursts of five pauses of 0.4 s,
`TestInfluxQLReadsWhatTheFourthReleaseWrote` then failed in no run of 6, where it had failed in 2. A reviewer judged that weaker, since those repeats had no ceiling. The tests are as they were.

**The review.** Another model read the changes.

| Test | Verdict |
|---|---|
| The move | It is as strict, and every call is now slow. It no longer uses a real copy of the bucket. |
| The outage | It is stricter. It has a crash in place of a clean stop. |
| The resignation | It is stricter. |
| The random queries | They are as strict for answers, and no longer exercise confirmations. |
| `checkNoCommit` | The refusal is as strict, and its wording a little weaker. The simulator demands the bucket's name at once only after a restart of all writers without it, and not in the middle of a restore. |
| [The sample](sample-ends-at-a-shed-write.md) | The tests that seed it no longer notice needless shedding. By reading, one writer that sheds beside one that is dead can still end the start. |

**Since then.** These checks are back, and nobody else has reviewed that.

| Check | How |
|---|---|
| The resignation | The real test is beside its twin, and waits generously for a call that succeeds. |
| Linearizable random queries | Every tenth is one. The writer and its bucket have their files in memory. |
| The first refusal's cause | The simulator demands it after a restore, beside a writer that ran on through one, in the middle of one, and on a copy that shows only its claim. |
| No needless shedding | `TestNoWriterOfAHealthyClusterShedsAWrite` watches each writer from its start. It sees only the shedding that protects consensus, since the simulator has no ingest. |

Two tests of `e2e` now wait longer: an order has 20 s for the writer's 8 s, and a status may be sick for a while after a bulk load.

**Not changed.** The tests that still failed are in [the suspicions](../suspicions.md). The root package, `client`, `internal/server` and `internal/cli` passed.
