# A review of the tests that were eased

A reviewer (a model) that had written none of these changes compared them with release 13e2537. A second model has since made the first, third and tenth rows below stricter. A third [has checked that](#a-check-of-the-stricter-tests). Nobody has checked the reviewer's other changes.
[The planted bugs](planted-bugs.md#every-plant-in-the-long-tests) have their own page.

## Tests that had been eased

| Test | Verdict | What was done |
|---|---|---|
| `ALearnerCountsTowardNoMajority` | Eased by a wait of 2 s | It has its released check again, in 40 seeds, and [the bug is fixed](bugs/leader-outlasts-its-refusals.md). |
| `AMinorityThatIsLostAmongSlowDisksCostsOnlyTheSyncs` | Eased: three extra terms could all fall in the first eight seeds | It is as released, and passes. |
| `ALearnersCredentialChangesNothing` | Eased by three attempts | It has one attempt. With two writers, of which neither can depose the other for a pause, it demands the same leader and term. It has its three writers back too. There the release forbade only a transfer, and now any new term must have a reason that a pause explains. |
| `ALeaderHandsOverBeforeItStops` | Eased by an even bucket | It has its jitter back. Other seeds may miss the 30 ms, up to 38, as a known issue. The even case stays as a second test. |
| `AChangeThroughAReaderOutlivesItsFeed` | Eased by an even bucket | It has its jitter back. Its failing seeds already had an expected failure. |
| `OnlyALeadersOwnPausesLengthenTheWaitForIt` | Eased by shorter pauses | It plays the old pauses too. A seed in which they cost a term is a known issue. |
| `PatienceFitsTheJitterSeen` | As released | Its first pauses only teach. An untaught pause is the expected failure `AFirstShortPauseCostsNoTerm`. |
| `known.InSomeSeeds` | Too wide: a bug of one seed in 38 could grow to 10 in 19 | Each script has its own bound, and the pause on slow disks may cost only one term. |
| `offer` in the tests of InfluxQL | Too wide: it repeated any 503, also an unknown outcome | It repeats only a write that was refused for load. |
| `mayLackConfirmation` and `mayLead` | Needed, since a leader must refuse what it cannot confirm. But a reader's fault was an excuse, and so was any later term of that node. | Both are now planted violations. So is a fault of other writers that leaves a majority, unless that is a bare one and the record shows that the bucket stalled. The leader's own fault still excuses, whatever its kind, for 10 s after its end. |
| `WritersThatMoveToASlowBucketSaveInTime` | It could pass or fail by the machine's speed | It runs in the simulator, where it takes 15.3 s. Its ceiling is eight calls, and was ten. Another holds ten calls at 1.5 s, [now in the simulator too](bugs/tests-judge-the-hosts-pauses.md). |

`WritersThatAllRestartInAnOutageThatTheLogDoesNotOutlastSaveOnceItEnds` now waits for the archive to resume, within the same 10 s as the first save. That is as strict, since the save no longer waits for it.

## A check of the stricter tests

A third model read commits c95242a3 and 0f747dc4, which it had not written. Nobody has checked its own two changes, which are the last two rows.

| Test | Verdict |
|---|---|
| `ALearnersCredentialChangesNothing` | It is stricter. Two writers are judged as before. Three fail on a transfer, as in the release, and now on other reasons too. This was read, and not run. |
| The two expected failures for late copies | They are new and replace nothing. Each stops showing under [a trial fix](bugs/late-copies-that-no-seal-stops.md), so each fails for its own reason. |
| `mayLackConfirmation`, as it was made stricter | It excused nothing new, but failed on refusals that P5 and the API's reference allow. `ARestartedWriterCompletesAMajorityOnASlowBucket` failed in 3 of 3 runs. Its bucket suddenly takes a second, and the rig adds that delay outside the time that the checker measured. A follower that the host starves in a bare majority was no excuse either. |
| `mayLackConfirmation`, now | A write of a voter with no fault is timed from when it reached the rig. A voter whose probe took a second or more during the read does not count toward the majority. Both still need a writer's fault, so it stays stricter than before c95242a3. The three failed records pass, the earlier plants are caught, and four new ones bound the two excuses. |
| `mayHaveACopy` | It also accepts [the sender's log of an unanswered request](bugs/seal-with-no-reason-in-the-record.md) for that very upload. A second reader (a model) judged that slightly weaker, since the node's own word now excuses a seal. The record has no other trace of such a request. |

One allowed refusal can still fail the check: that of a bare majority whose reads of the ledger stall while no write does. The record holds no reads of the bucket. No run has shown it.

The tests of `e2e/faults` that count elections [played a run again that the machine had spoiled, and no longer do](bugs/machine-pauses-fail-the-tests-that-count-elections.md). That page has their review.

One share of `AStoreThatRefusesAShareAtAnyRateIsStillUsed` [became an expected failure](bugs/half-refused-store-is-underused.md). A second model read that change, and found it weaker and truly described.

## Tests that are gone

| Test | Successor | As strict? |
|---|---|---|
| `AnOrderThatIsArchivedLeavesNoReceipt` | `AnOrderThatIsArchivedNeedsNoReceipt` | Yes. The body is the same, and never looked for a receipt. |
| `OnlyARestoreOfWhatMayBeACopyListsTheBucket` | `TheUsualRestoreNamesALostObjectAndKeepsItsFile` | It was not. `NoRestoreGoesOnWithoutListingTheBucket` and `ARestoreAtAnotherEndpointRefusesToLackAnObject` now hold the second half. |
| `ABucketWithNoArchiveRestoresWholeToItsCheckpoint` | `ABucketWithNoArchiveRestoresToItsCheckpointOnlyIfThatIsNamed` | Yes. It adds a refusal to the same checks. |
| `AKeyIsAdoptedAgainOnlyIfItWasKeptAndHasOtherBytes` | `AKeyWhoseRowsLiveOnIsNotAdoptedAgain` | Yes. Its last step demanded an adoption that could bring rows back, and now demands the refusal. |
| `AnUndoNamesTheOrdersWhoseDeadlineItShortens` | None | It tested the text of a warning, which went with its cause. |
| `InfluxQLReadsWhatTheLastReleaseWrote` | `InfluxQLReadsWhatTheFourthReleaseWrote` | Yes. It is the same test of the same release. |
| `StepsThatCannotBeFilledWithNoStartAreRefused` | `RatesAndOddOffsetsNeedNoStart` | Yes. It demands exact answers where it demanded refusals. |

## New lasting seeds

Three of the 1,625 lasting seeds from 977,000,000 failed. None lost data or answered wrongly, and none is fixed. Each has a script that is expected to fail.

| Seed | What happened | What is known |
|---|---|---|
| 977003504 | A throttled leader among throttled followers delayed a rollup by 26 s. | With nine requests in ten refused against three, 9 of 12 aimed runs are late. To weigh the leader's requests in place of its runs left 6 late, so that was not kept. It has since been [fixed](trials.md#what-each-change-gains). |
| 977008088 | On full links, a leader with a narrow uplink saved nothing for 11.9 s. | It handed over 15 s after the fault began. Why so late was not traced. |
| 977007392 | On full links, the ledger was written just over 6 times a second. | Only a batch that passes for a heavy load may go before its turn, so bursts of acknowledgements are the likely cause. |

## Pauses in step with the lead

`PausesThatAllWritersShareSoonCostNoTerm` keeps its row. In its failing seeds each pause strikes the writer that leads, so the followers see twelve freezes of leaders, a second apart.
`FaultsThatHealAfterTheirFailoverLengthenNoWait` shows them the same, and demands that they learn nothing from it. So no rule for learning from those silences passes both.
Only another choice of successor could break the step. To give the lead back to a writer that has just lost it would, but two faulty writers could then keep it between them. That was not built.

## Scripts that could miss in some seeds

Seven scripts had to pass in their own seeds, and could miss in 2 to 9 of 19 others. Any change of timing draws other runs, so their own seeds passed by luck.
Each now holds every seed to what the design gives, and each open bug has a test of its own that aims at its cause. No bug was fixed by this. [Another model has reviewed it](testers/changed-tests.md), and bounded the shares again.

| Script | What every seed must do | Looser than its own seed was? | The expected failure |
|---|---|---|---|
| `ALeaderHandsOverBeforeItStops` | 38 ms, which is two calls. Its twin on an even bucket holds 30. | Yes, by 8 ms | `AStopDelaysNoChangeByMoreThanAHandover` |
| `ASickWriterWithTheOnlyFullLogStillStands` | 38 ms. `AChangeWaitsForOneCallAfterAStraggler` holds 30 with calls of 7 ms. | Yes, by 8 ms | `AFollowerThatFallsSilentDelaysNoChangeByMoreThanAHandover` |
| `OnlyALeadersOwnPausesLengthenTheWaitForIt` | No term. Each pause begins at a heartbeat. | No | `APauseJustShortOfTheWaitCostsNoTerm` |
| `AShortPauseCostsNoTermOnDisksThatTakeSeconds` | No term, unless a third of each follower's usual sync was shorter than the pause | Only in that case | `APauseOfUnderASecondCostsNoTermOnSlowDisks` |
| `PausesThatAllWritersShareSoonCostNoTerm` | Three terms, as promised. The leader's first pause waits until most writers have had one. A limit of one term held in 49 seeds, and then failed with two. | The order is kinder | `PausesThatFollowTheLeadSoonCostNoTerm` |
| `AStarvedHostSoonCostsNoTerm` | Three terms in all, or four if a successor was paused before its predecessor woke, as in 50 of 400 seeds. One may follow the first 2 s. | Yes, by those two allowances | The same |
| `ThrottlingKeepsTheRequestsWithinTheirBudget` | The budget. At seven refusals in ten, the requests for checkpoints come on top, up to a third. | By those requests, which were under 0.5 a second in six seeds | `AJobThatKeepsFailingKeepsTheRequestsWithinTheirBudget` |

The budget's script had one more lucky case. In a bare majority with three requests in ten refused, 24 seeds made 27.3 to 32.7 requests a second over 30 s, against a budget of 31, and two were over it.
The budget is unchanged, but a bare majority is now measured over 180 s, at seven refusals in ten too. That is looser for a burst. The rate itself was not lowered: over a third of it is reads of the ledger.

**What failed.** The first try for the shared pauses only began with a follower, and one seed of 40 still lost 48 terms: one taught writer is no majority.
The second excused each pause that struck the writer which the last pause had elected, and failed in 3 of 40. One of those lost four terms with no such step, so the promise of three is not always kept. The promise stands, and the known issues have the breach.
Of 400 starved hosts, one lost four terms. The followers learn a pause's length when its leader wakes, and its successor had been paused before that.
