# A review of the tests that changed with scopes, details and the idle rest

A model that had written none of the changes read the changed and deleted lines of the tests, of the simulator's and the model's checks, and of the promises, from commit c823bd7f to b6231510.
It judged by reading, except where a figure is given. It only skimmed the renamings in `internal/recovery`, and did not read the benchmarks. Nobody has checked its own changes. Names omit `Test`.

## The model of points

| What was eased | Verdict | What was done |
|---|---|---|
| Any mistake could lift any veil | **Too loose.** With a planted bug by which every undo shows expired points again, 150 histories passed. | Only a change of that table's retention may lift one. The plant now fails 8 of those 150. |
| After an undo, a rollup above a cleared one could lack points | **Too loose.** Nothing demanded them back, so a plant that never makes such a window again passed. | The rollup must count them again while its source has them. A new history catches the plant. |
| A refusal for a rollup's "only record" was taken on trust | Loose. | The three histories that must be refused now show that the rollup has a point which its source lacks. In drawn histories, a refusal that cannot be shown counts against the bound on refusals. |
| The barrage excused any delete that the cluster called revocable | Loose. | It takes that word only where the history has a window. |
| A delete from a rollup may pass points below that expired, or were deleted, while nobody looked | Sound. A look settles both, so this holds only while a mistake stands. | Left. |
| Any cleared, empty link of a would-be cycle may be forgotten | Sound. That rule already held for the nearest link. | Left. |
| A dropped rollup is joined to its raw table | Sound, since a delete reaches it. The raw table is then not observed until the undo. | Left. |
| A write that misses the default deadline is sent again | Sound. The deadline must have passed, and the second attempt must be taken. | Left. |

Seeds 223, 379, 418 and 450 pass in all three kinds of history with an undo window, both before and after these changes.
Seeds 501 to 700 show no fault either, but for 533, where the model took a deleted point for shown. Another model had just mended that. Only the two kinds with undos were played again afterwards.

**The bound on refusals has almost no margin.** `ALiveUndoGivesTheHistoryWithoutTheMistake` demands two histories with an undo done for each with one refused.
Its own seeds give 131 and 64, and gave 131 and 65 before. Seeds 501 to 700 give 131 and 66, and so miss it. The first figures were the same in each of two runs, though other counts varied by one.
Every other seed has since begun with a mistake that only writes and elections follow, which gives 162 and 64.
Nearly all refusals name later commands, and the model does not judge whether those really stand in the way. To undo all the mistakes after a refusal of one gained no history.

## Weaker

| What | How | What was done |
|---|---|---|
| `ANewConnectionDoesNotWaitBehindAFloodOfNewOnes`, `AProbeIsAnsweredOnAConnectionThatAFloodShares` | These expected failures were deleted when probes got a port of their own. The main port is as it was. | They are back, and show why the sixth assumption is needed. |
| `AReaderCannotUseATokenThatItWasShown` | Its successor tries only the `admin` right. A reader can still write with a token that it was shown, as P2 says. | A test of the sixth assumption shows that again. |
| `OneSenderCannotKeepAnotherOutOfItsTable` | It passes because its token now has a scope. One with no scope can still take a name first. | Left. |
| `InventedReadersKeepNoOtherBehindTheirProxyOut` | It passes because the other reader now has a certificate of another name. P2 states the old case as a limit. | Left. It still asserts that the shared name is full. |
| `OnABusyNodeALargeQueryEndsAndHoldsUpNoSmallOne` | It went with the order of queries that it tested. A new test bounds a scan's waits, and none bounds the small queries' beside it. | Left. |
| `AnUndoNeedsTheAdminRightAndWorksThroughEveryProtocol` | Its gRPC and JSON calls go to the leader, and went to a reader. | Left. They used a token with the `admin` right, and there is none now. |
| `NoMajorityIsRefused` | It waits until the leader has stepped down. | Left. The seconds before that are an open bug with tests of its own. |

## As strict, or stricter

| What | Why |
|---|---|
| The other tests that used an administrator's token | They use a certificate, and demand the same names and refusals. The audit with a token went with its code. |
| `TheLeastWriterCopiesAnEarlierReleasesGroupOfText` | This expected failure has 93 MiB for 114, with which it had begun to pass. The harder input keeps the bug open. |
| Two of silent readers, `ARepeatedFinishPrintsTheVouchesThatAreLeft`, `ALeaderWhoseExecutorAloneFailsLateInAJobGivesWay` | They were expected failures, and demand the right result of the same input. The last no longer checks that the failure is named. |
| `SendersOfLargeWritesTakeTurns` | It admits writes where it only asked, and demands the same turns. |
| The promises | P2 and P4 are stronger. P3 allows late points to be added to a window, for which the model has five plants. |

## Could fail by chance

| Test | What was done |
|---|---|
| `TheWorkOfAnEndedTermSetsNoValue` | If its first attempt was saved with no answer, every later one conflicted. Each now reads the version. |
| `ProbesHaveAPortThatServesNothingElseAndThatAFloodDoesNotReach` | It asked only once whether a sole writer is ready. It waits out a 503. |
| Three new tests on real processes | They sent their first write only once, and now repeat it as the others do. |
| The tests that idle and then deny a right | None was found to depend on a resting trial. The one that sleeps for 20 s has a sole writer, which never rests, and it asks for the status, which would end a rest. |

`member safe-to-stop` could indeed answer from old trials when it asked a reader, which did not pass on that the writers had rested. It does now. The test of that has a stand-in for the writer.
