# A review of the tests that changed with the undo window

A model that had written none of the changes read the changed and deleted lines of the tests, of the simulator's and the model's checks, and of the promises, from commit 1e158bd0 to c823bd7f.
It judged by reading, except where a figure is given. It read only the names of the deleted and rewritten tests of undo in `internal/recovery`, and not the benchmarks. Nobody has checked its own changes. Names omit `Test`.

## Weaker

| What | How | What was done |
|---|---|---|
| `AWideRollupInSharesHasFewRowGroups` | It was given 20 MiB for 16. With 16 the rollup has 27 to 31 row groups, and 20 were allowed. | **Not fixed.** The old case is an expected failure with a ceiling, and a known issue. |
| `NamesLeaveWithTheirLastPointAndReturnWithIt` | It no longer undid anything. | It undoes a delete again, and then erases. It does not demand that a hidden point's names leave. |
| `EachAnswerOfAHistoryIsARecountOrARefusal` | Its cluster has no undo window, so each of its undos is refused. | **Not put back.** A version in which every undo must succeed passed five runs, which is too few for a test on real time. |
| `AnUndoThroughAReaderOutlastsTheBucketAndItsLeader` | Its last check held before the leader was frozen. | Another leader must now confirm the undo. |
| The model's check that deletes finish | It took the cluster's word that a delete can still be undone, and ignored a failed erasure. | It takes that word only where the history has a window. An erasure must make its order final. |
| The model of restores | It asks the cluster which deletes can be undone, so a wrong refusal only skips a step. | Left. The histories of undo judge "too late" by their own clock. |
| `ALeaderWhoseLongUploadsAloneFailGivesWay` | Uploads that hang were allowed 3 minutes for 10 s. | Another model has brought the 10 s back. |
| The two tests of one ailing machine of the bucket | They are new, and were eased afterwards: to one machine for three in turn, and to 6 minutes for 3. | Left. |
| `AWritersFilesAreBoundedUnlessItsClientsWaitForEachOther` | Its successor allows one table 10 files a second, and it allowed 5 at the same rate. | Left. The shorter pause is a choice of the product, and the successor also bounds the wait. |
| Most tests on real processes, and the chaos runs | They run with no undo window, so few meet the default. | Left. The transcripts and the tests of undo have it, and so does `OrdersThatTakeAWhileToBeFinal` in the model. |
| The planted bugs of undo | Nine went with their code, and seven are new. | Their author ran only one of the seven, and this review ran none. |

## Replaced, and about as strict

| What | Why |
|---|---|
| The simulator's check of the survivors' logs | It excuses a log only if its own record shows a halt there, and the restore both says so and does not claim every commit. |
| The tests of the tally's fronts and gaps | `BlocksOfSeriesAreCountedOnceHoweverTheyOverlap` compares sums with a map of points. No test bounds the bytes for each series as one of them did. |
| The tests of writes that are too large | Such writes are now saved in parts, and the tests demand their points. The gzip bomb is still refused. |
| The tests of expired raw points in InfluxQL | Some refusals became answers, which must be exact for the range or step that they state. |
| The plants in the query's map of points | They have fixed seeds, so none is missed by chance. |
| The writes to a released writer | They are sent again for as long as it sheds them. This build keeps its limit. |
| `AWriterRefusesACopyFromBeforeItsStopThatNamesAllThatItApplied` | It waits for the stop, and demands the same error. |

## Rightly changed with the product

| The product's change | The tests |
|---|---|
| An undo lifts a hidden order, and replays nothing | Those of the redo, its memory, its need for the archive and the stopped grace went. No order of level 6 can be undone by this build, and tests now demand that refusal. |
| A cluster moves by a standby, and not by hand | Those of a move's record went. `AWritersDirectoryStaysInItsPlace` demands the refusal. |
| The script for DuckDB gave way to exports | Its 15 tests went. DuckDB still reads the files and the exports. |
| A write may skip the archive | P1 names `no_sync=true` as an exception. |

P4 now says that a leader whose fault no small check shows does not hand over. That is wider than the exception that it replaced.

## Could fail by chance

| Test | What was done |
|---|---|
| The tests of a standby | They took the first standby of a status that may have none, read a counter twice, and asked a new cluster only once. They now wait. |
| `ANewReaderIsReadyOnlyOnceItHasFollowedAnothersHints` | It needs one reader that gets an answer within a second. It starts up to 20, and started 5. |
| `TheLeastWriterDeletesFromAnOriginalWithALargeDictionary` | [The product was at fault](../bugs/late-collection-under-a-long-job.md). The three other tests of a peak reached 324, 391 and 398 MiB of 512, in one run each on crowded cores. |

## What was eased earlier

| What | Now |
|---|---|
| The burst in `ThrottlingKeepsTheRequestsWithinTheirBudget` | The mean of 180 s keeps the budget, and each 30 s may pass it by a fifth. The worst makes 33 requests a second against 31. The old bound failed in the release too. Two of 19 other seeds then made 39 and 41, so the fifth became an expected failure of its own, and this test allows a half. The cause was not traced. |
| The model's deadlines | No client states one. A write may be refused for the default only once that has passed, and must then be taken when it is sent again. Five histories of 80 meet that. |
| `AFailoverAmongDisksThatTakeSecondsKeepsThePromise` | It plays all eight seeds, and each must keep P4's five round trips and eight syncs. They take 9.3 to 16.4 s, and six are late. |
| The two scripts that allow 38 ms | Left. Two calls of up to 15 ms and a sync cannot fit in 30. Each has a twin that holds 30, and an expected failure. |
| `awaitRemoved` | Left. The old test demanded that other series be rolled up when a delete ends, which nothing promises. It accepts two exact states, neither with a deleted point. |
| The smaller C stacks | Left. The old test counted 8 MiB for each thread that the released program does not map, so its result followed the number of cores. |
