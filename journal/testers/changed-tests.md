# A review of the tests that changed after b27aac5c

A model that had written none of the changes read each changed or deleted line of the tests, of the simulator's and the model's checks, and of the promises, up to commit 59d17a34.
It judged by reading, except where a figure is given. Nobody has checked its own changes. Names omit `Test`.

## Weaker

| What | How | What was done |
|---|---|---|
| Three tests in `state/tables` on copies of rollups | Tests of another subject were written over their file, which had the same name. One was the only successor of `TheRaiseFindsAnOlderCopyBehindMoreRawFilesThanItsShare`. | They are back, unchanged, in `old_copies_test.go`, and pass. |
| `ALeaderHandsOverBeforeItStops`, `ASickWriterWithTheOnlyFullLogStillStands`, `AShortPauseCostsNoTermOnDisksThatTakeSeconds`, `AStarvedHostSoonCostsNoTerm` | The release bounded the share of seeds that met a known issue. That bound went, so an issue could have grown to every seed. The third also took its allowance from the product's own estimate of a sync. | `sim.Rarely` bounds each share as the release did, over three times the seeds: 27, 15, 15 and 6 of 57. Today they are 8, 2, 7 and 1. With the estimate of a sync planted a quarter too low, the third script still passes, and its share fails with 29. |
| P4 on pauses | It had been reworded to fit two open bugs, which no assumption covers. | It has the release's words again, and points to the known issues. |
| P2 on a job's late upload, at level 6 | The release sealed such a key. This build does so only from level 7, and until then relies on the signature's expiry. So a cluster with a grace of under 15 minutes is less safe between the roll and the finish. `AnUnansweredUploadLandsAtLevelSix` checks no seal. | **Not fixed.** The page on upgrades says to raise the grace meanwhile. |
| The model of points | Its clients state the longest deadline, so no history meets the default one. | Left. The tests of `txn` and `AWritePastItsDeadlineIsNotSavedThroughAnyNode` cover deadlines. |

## Replaced, and about as strict

| What | Why |
|---|---|
| The tests of `e2e/faults` that count elections | They wait 500 ms for a silent leader, which is looser. But they play once, excuse no election, and have twins in the simulator at the default wait, which a planted silence of 200 ms must fail. |
| `ThrottlingKeepsTheRequestsWithinTheirBudget` | It measures a bare majority over 180 s, not 30, since two seeds failed. That hides no regression. In 100 seeds of 30 s with three requests in ten refused, the release made 29.3 requests a second and was clearly over the budget of 31 in 9. This build made 29.4, and was over in 11. So the test was wrong. It no longer bounds a burst. |
| `OnlyALeadersOwnPausesLengthenTheWaitForIt`, `PausesThatAllWritersShareSoonCostNoTerm` | Their pauses come at kinder moments, and their limits hold in every seed. The unkind moments are expected failures of their own. |
| The tests of a gate that keeps failing | They damage the head, where at level 4 they deleted it. |
| `AMergeOfOneFileVoidsNoCopyOfAnother` | It counts rewrites and not requests, with the same limit. |
| Four tests on real processes, of an outage, the status and a paged reader | They wait longer, or keep the host from moving the lead, and assert the same outcomes. |
| The cap on a writer's memory | It is unchanged. The test program's idle C stacks, which the product lacks, no longer count. |
| The tests of unfinished work from old levels | Below level 5 the seals pass, since no writer is ready before its first checkpoint. Below level 3 the held uploads go before the finish, which must rewrite files. The conversion still meets the work undone. |
| `AFailoverAmongDisksThatTakeSecondsKeepsThePromise` | It tries up to eight seeds to show its open bug. It is an expected failure, so that excuses nothing. |
| The history `restore-widens-below-a-kept-window` | It is new, and plays only at level 7, since it needs the record of a delete. |
| The check of delete removals after unfinished work | The top rollup may lack the late points of other series for a moment. It still may count no deleted point, and must then become exact. |

These are stricter: the check of garbage, which accepts fewer reasons for a seal; the store that refuses a share, now 60 seeds at each of four; the random queries beside InfluxDB, with linearizable ones again; and the simulator's checks of late uploads and of the tables' invariants.

## Rightly changed with the product

| The product's change | The tests |
|---|---|
| Only levels 6 and 7 are served | Those of levels 4 and 5, of their peers, of take-back's marks and of `--keep-level` went. Those that ran at the older served level now run at 6. |
| A delete that names a rollup reaches the rollups beside it | The model and `ADeleteFromThe…TakesThe…Too` expect that. The model works it out from its own points, and a plant shows that it notices. Standing deletes are still tested at level 6. |
| A restore takes the survivors' logs | The simulator accepts a state that ends at an unsaved entry, if some log had it. It cannot compare the rows of such a state, and only reads its files. Three new plants cover the rule. |
| A job's copies go to keys of their own | The tests of seals and second copies follow that, and two expected failures became plain tests. |
| A write has a deadline, and may have more names, gaps and flawed fields | Refusals became demands for exact sums. A write that names no bucket is refused where its table has one. |
| No write is refused for a host's pauses | The two tests of `Starved` went with it. `AHostThatPausesEveryWriterShedsNothing` demands the opposite. |
| No change comes before an epoch's first checkpoint | `NoChangeComesBeforeTheFirstCheckpoint` replaces four tests. |
| An old copy of a rollup is refused until its window is declared | The tests of guessed cuts became tests of the refusal and of the declared window. |
| Each column of InfluxQL has one JSON type | `SELECT *` shows a string among numbers as null. The test still reads it with `::string`. |
| The model of merges shrinks its files as dense ones do | One table settles into two files and not four, under a tighter limit on rewrites. |

## The rows that left the first table of the known issues

Each has a fix with a plain test, went with levels 4 and 5, or is covered by an assumption. One narrower row remains, for a copy whose rows an earlier release let expire.
Several fixes for old data are refusals, or take effect only at the finish. A table that two copies doubled below level 6 stays doubled.

| Assumption | Tests with `known.Needs` | Verdict |
|---|---|---|
| 1 | A held-up write that tells no time, and a piece of an export under another bucket's name | Each is the remainder of a fix, which has a plain test. |
| 2 | Every disk lost, every holder rolled back, and every copy of a batch spoiled | The first two are unchanged, and the first is now fixed for most disks. The third is the remainder of a fix. `status` does not say that such a batch was dropped. |
| 3 | A lost last segment, a store that rarely lets two writes win, and earlier damage to a footer | The first two are unchanged. The third is the remainder of the finish's rewrite. |
| 4 | A quorum that is wrongly declared dead | Unchanged. |
| 5 | A suspension that no clock counts | It now also demands that `freshAt` shows it. |

A late copy of a write's upload is stopped only on a store whose signatures expire, and a node merely warns of another. The six assumptions do not name that demand, though the page on stores does.
The default grace equals a signature's life, with no margin for a fast clock.

## A bug that an old scenario found

A cluster of level 4 is restored by its own release, and its writers are then started on empty directories with `--convert`. They rightly refuse until `take-back` has run on the old program.
But they had already given their directories format 6, so that program refused them. A directory now has the oldest format until it joins a cluster. `AConversionWaitsForATakeBack` failed without that.
