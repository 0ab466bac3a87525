# Planted bugs

A search that passes says little until it is seen to fail. So `internal/lab/sim/plants_test.go` puts back each fault of the first
release, and takes out each rule of trust. Random seeds must then break the right check, and the scripts that the plant names must fail.

    go test ./internal/lab/sim -run TestPlantedBugsAreCaught -plants -timeout 0 -v

The aim was that seeds alone find them all. Each has now been caught, the last three rules of trust by [aimed faults](lasting.md#the-three-plants).
A number below is the first seed that caught the bug, and "not in" is how many were tried. Any change to the code gives other runs.
Those in bold are from 6b2db58, the dropped tail's from just after it. The others are from 9316227 or 304ec1e, before the faults under
"What closed the gaps", and were not measured again.
Tests are named without the prefix `Test`.

## The first release's faults

| Bug | Check | Seed | Test that also covers it |
|---|---|---|---|
| A peer's word commits an entry that is being overwritten | P1 | **11** † | `AnEntryThatIsBeingOverwrittenCommitsNoOtherInItsPlace` |
| Older changes of voters are applied over a snapshot's | P1 | **163** | `NoOldChangeOfVotersIsAppliedOverASnapshot` |
| A tail is dropped only in memory | P6 | **143** | `ADroppedTailCostsNoSoundDisk`, `ADroppedTailIsFedToNoFollower` |
| A flipped bit opens as a torn write | P6 | **88** | `AFlippedBitDropsNoSyncedRecordSilently` |
| A majority's word is enough | P1 | 1 | `ARecentCopyInABareMajorityLosesNoSavedChange` |
| Writers that restart together vouch for each other | P1 | 58 | `WritersRolledBackTogetherAcceptNoChange` |
| The seals race the swap of the head | P3 | 351 | |
| A leader whose disk hangs leads on | P4 | 42 | `AHungLeaderWithOneBadLinkGivesWay` |
| The same, among slow disks | P4 | **111** | `AHungLeaderAmongSlowDisksGivesWay` |
| A leader that cannot commit leads on | P4 | 13 | `ALeaderThatCannotCommitGivesWay` |
| A writer that cannot win bars every election | P4 | 13 | `AWriterThatHearsAMajorityAndCannotWinBarsNoElection` |
| A removal is answered before it would outlast a power cut | P4 | 45 | `AnAnsweredRemovalOutlastsAPowerCut` |
| A slow bucket never vouches | P4 | 33 | `ASlowBucketVouchesForARestartedWriter` |
| A leader that lands no maintenance leads on | P4 | 18 | |
| A leader whose probe has not passed looks healthy | P4 | **216** | |
| A leader whose executor hangs looks healthy | P4 | 116 | |
| A leader that cannot read a window rolls it up as empty | P3 | 5 | |
| A large change topples its leader | P4 | 176 | `ALargeChangeOnNarrowLinksIsAnsweredAndCostsNoTerm` |
| A large change is given up on its way | P4 | **235** | the same |
| A large change is sent again at each heartbeat | P4 | **3** | `ALargeChangeCrossesANarrowLinkOnce` |
| One lucky call to the bucket moves the lead | P4 | **419** | `ABucketThatThrottlesEveryoneMovesNoLead` |
| Slow disks shed ingest | P4 | 197 | `SlowDisksOnEveryWriterShedNothing` |
| A follower's restart costs a term | P4 | 74 | `RestartingAFollowerCostsNoTerm` |
| A reader keeps the roster's address of a writer | liveness | 7 | |
| A removed reader serves on as no member | liveness | 184 | `ARemovedReaderThatThawsIsAMemberAgain` |

† By a check of the cause: the writer applied an entry that no leader had shown it to be committed. No seed has shown the wrong entry
itself; only the scripts do.

## The rules of trust

| Rule taken out | Check | Seed | Test that also covers it |
|---|---|---|---|
| Evidence for acknowledgements | P1 | 1 | `ABareMajorityWithNoBucketRefusesAndRecovers` |
| Evidence for votes | P1 | 2 | `ALostVoteElectsNoSecondLeader` |
| The ledger gives a term to one candidate | P1 | 18, at e5e6e18 | the same |
| The ledger records nothing for a term that has passed | P1 | 106 \*, then not in 400 | `NO_TERM_CHECK` in `spec/evidence.pml` |
| The ledger elects no log that lacks its entry | P1 | 84, at e5e6e18 | `TheLedgerGivesATermToOneCandidateWithAFullLog` |
| A sole voter beside a second writer uses the ledger | P1 | 1 | |
| A vote counts only for the process that asked | P1 | 24, at e5e6e18 | `AVoteCountsOnlyForTheProcessThatAsked` |
| A heartbeat commits only what this process acknowledged | P1 | **6** † | `ARolledBackTailThatDivergesIsNeverCommitted` |
| A restart enters the highest term | P6 | 10 | |
| A restart waits for the bucket | P6 | 5 | `ABareMajorityThatRestartsWaitsForTheWitnessesAndSaysSo` |
| A restart counts by the newest voters | P6 | 237 \*, then not in 400 | `WhatClearsARestartedWriter` |
| A restart votes for nothing below its floor | P6 | 49 \*, then not in 600 | `TheFloorFallsToWhatCanHaveBeenSaved` |
| A sole writer does not vouch for itself | P1 | 386 | `ACopyOfASoleFoundersDiskCannotGoOnAlone` |
| An old disk that the majority needs is kept | P4 | 28 | `AnOldDiskThatTheMajorityNeedsKeepsItsIDAndCatchesUp` |
| A loss that the bucket shows halts the cluster | P6 | 21 | `ALossBeyondThePromiseHaltsTheCluster` |
| The barrier behind a change of voters | P4 | 2 | `TheLongestLogKnowsOfASettlement` |

\* On an earlier simulator, with fewer kinds of fault.

Of the older plants, a gate that ignores the head is caught at seed **28**.

## What the simulator cannot express

| Fault | Why | Test |
|---|---|---|
| A feed sends an old tail while a snapshot is installed | No task is preempted | `AFeedSendsNoOldTailWhileASnapshotIsInstalled`, a plant with a real goroutine |
| Nodes on a copy of the bucket join the original | One bucket | `NoNodeOnACopyOfTheBucketJoinsTheOriginal` |
| A deleted claim founds a second cluster | Only nodes write the bucket | `ALostClaimFoundsNoSecondClusterAndIsPutBack` |
| A corrected `--expect-writers` is ignored | One configuration | `TheExpectedWritersChangeOnlyUntilTheClusterHasFormed` |
| A reader's credential, or the ingest right, does too much | No credentials | `ALearnersCredentialChangesNothing`, `TheIngestRightBreaksNoTable` |
| The library exits its host | No process | `AFailedLogWriteDoesNotEndTheHost` |

A stuck call from an earlier term has no plant, and `AStuckExecutorCallStopsNoLaterTerm` covers it. Nor has a foreign object under `_keelson/`.

## What closed the gaps

None of these had been caught in 300 to 600 seeds.

| Bug | Why the search missed it | Now |
|---|---|---|
| A peer's word; a heartbeat's commit | Such a commit is nearly always right by luck | Each applied entry is held to what the process was told |
| Old voters over a snapshot | A backlog must outlast a fetch, with a change of voters next | `swamp` builds one, and the loop waits there for the fetch |
| A dropped tail | A random delay seldom falls between two writes | The power fails as a sync ends, and `strand` opens some storms |
| A flipped bit | Most flips hit sealed segments and headers | They favour the end of the newest file |
| A hung leader among slow disks | The load had stopped, so the others' strain faded | The load goes on |
| An unpassed probe | The rollup landed before the faulty writer got the lead | A faulty writer is offered the lead first |
| A large change is given up | The client tried again, and nothing minded | One attempt over narrow links must get the log's answer |
| It is sent again | Nothing counted the copies | At most four in a second |
| A lucky call | The throttling lasted 1 to 6 s | 20 to 60 s, under a light load |
| The gate | A leader that is cut off steps down before it gates | It is frozen at the gate, and woken while still cut off |

`swamp` is the most aimed of these, and took six versions. As one kind of fault among many, it missed the bug in 500, 600, 900 and 600
seeds. It needed a moment to itself, and a change of voters that does harm when it is applied twice. The dropped tail was caught at 168,
then not in 1,000, and then at 143 once `strand` could open a storm. The three rules that are left each need a rollback inside one
election, and were caught only later. A seed costs 0.24 CPU-seconds (1,500 seeds).

The new runs found one fault in the product. Of two voters, one reported an unsaved tail and was rolled back, and the other kept that tail
as its floor for good (`ATailThatNoVoterHoldsAnyMoreBarsNoElection`).

## What helped before

**Checking the cause did more than adding faults.** Without evidence for votes, 250 seeds passed, because two leaders need an old disk at
that very moment. A check of each election's evidence fails at seed 2. A restart that enters no term went from 134 to 10 in the same way.

**More kinds of fault did little.** Stranded leaders, slow loops and power cuts during an install raised the seeds that drop a tail to
15 of 700, and still none showed that bug. Each new kind also thins out the others, which may be why four plants that were caught were
then missed.

**A script must be seen to fail.** Four passed with their bug put back, or failed before their moment. In one the power cut happened to
keep an unsynced write, and in another the change of voters was not yet synced when the snapshot came.

## Every plant in the long tests

The long tests now compile every plant, and run the scripts that it names. To search seeds for each would take hours. The first such run found five of 46 plants that their scripts let pass:

- "The newest witness speaks for all" is also shown by the archive now, so the plant takes that out too.
- The other four were first given twelve seeds, or lost their scripts. In each a second guard had come to cover the script's case. The scripts now also play a case that only the planted rule guards, and each caught its plant in 12 of 12 seeds. So a script again gets only its own seeds.

| Plant | What covered it | The script's new case |
|---|---|---|
| Deleting before the intent is archived | No collection opens while the archive has been failing since before the removal. | The archive fails once the intent is proposed. |
| A sole writer vouches for itself | `Alone` holds only until the cluster has formed, and a cluster of one forms at once. | The copy is of a founder that waits for two peers. |
| An old disk is set aside though the majority needs it | The old disk itself waits to hear the third writer. | The third is up, and cut off only from the leader. |
| A vote counts for any process of the candidate | The voter wrote the ledger for the leader, which stopped the copy. | The voter has no bucket meanwhile. |

The last script also failed 3 of 12 seeds with no plant, and one of those had counted as its catch. It powered the leader off before the voter was known to have all that the old disk had acknowledged. It now waits for that.
