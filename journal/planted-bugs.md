# Planted bugs

A search that passes says little until it is seen to fail. So `internal/lab/sim/plants_test.go` puts back each fault of the first
release, and takes out each rule of trust. Random seeds must then break the right check, and the scripts that the plant names must fail.

    go test ./internal/lab/sim -run TestPlantedBugsAreCaught -plants -timeout 0 -v

The aim was that seeds alone find them all. **They do not yet.** A number below is the first seed that caught the bug, at 9316227 or
304ec1e; any change to the code gives other runs. "Not in" is how many seeds were tried, far fewer than the 5,000 that the command allows.
Tests are named without the prefix `Test`.

## The first release's faults

| Bug | Check | Seed | Test that also covers it |
|---|---|---|---|
| A peer's word commits an entry that is being overwritten | P1 | not in 600 | `AnEntryThatIsBeingOverwrittenCommitsNoOtherInItsPlace` |
| Older changes of voters are applied over a snapshot's | P1 | not in 600 | `NoOldChangeOfVotersIsAppliedOverASnapshot` |
| A tail is dropped only in memory | P6 | not in 600 | `ADroppedTailCostsNoSoundDisk`, `ADroppedTailIsFedToNoFollower` |
| A flipped bit opens as a torn write | P6 | not in 600 | `AFlippedBitDropsNoSyncedRecordSilently` |
| A majority's word is enough | P1 | 1 | `ARecentCopyInABareMajorityLosesNoSavedChange` |
| Writers that restart together vouch for each other | P1 | 58 | `WritersRolledBackTogetherAcceptNoChange` |
| The seals race the swap of the head | P3 | 351 | |
| A leader whose disk hangs leads on | P4 | 42 | `AHungLeaderWithOneBadLinkGivesWay` |
| The same, among slow disks | P4 | not in 600 | `AHungLeaderAmongSlowDisksGivesWay` |
| A leader that cannot commit leads on | P4 | 13 | `ALeaderThatCannotCommitGivesWay` |
| A writer that cannot win bars every election | P4 | 13 | `AWriterThatHearsAMajorityAndCannotWinBarsNoElection` |
| A removal is answered before it would outlast a power cut | P4 | 45 | `AnAnsweredRemovalOutlastsAPowerCut` |
| A slow bucket never vouches | P4 | 33 | `ASlowBucketVouchesForARestartedWriter` |
| A leader that lands no maintenance leads on | P4 | 18 | |
| A leader whose probe has not passed looks healthy | P4 | not in 400 | |
| A leader whose executor hangs looks healthy | P4 | 116 | |
| A leader that cannot read a window rolls it up as empty | P3 | 5 | |
| A large change topples its leader | P4 | 176 | `ALargeChangeOnNarrowLinksIsAnsweredAndCostsNoTerm` |
| A large change is given up on its way | P4 | not in 300 \* | the same |
| A large change is sent again at each heartbeat | P4 | not in 300 \* | `ALargeChangeCrossesANarrowLinkOnce` |
| One lucky call to the bucket moves the lead | P4 | 32 \*, then not in 400 | `ABucketThatThrottlesEveryoneMovesNoLead` |
| Slow disks shed ingest | P4 | 197 | `SlowDisksOnEveryWriterShedNothing` |
| A follower's restart costs a term | P4 | 74 | `RestartingAFollowerCostsNoTerm` |
| A reader keeps the roster's address of a writer | liveness | 7 | |
| A removed reader serves on as no member | liveness | 184 | `ARemovedReaderThatThawsIsAMemberAgain` |

\* Before the last kinds of fault were added.

## The rules of trust

| Rule taken out | Check | Seed | Test that also covers it |
|---|---|---|---|
| Evidence for acknowledgements | P1 | 1 | `ABareMajorityWithNoBucketRefusesAndRecovers` |
| Evidence for votes | P1 | 2 | `ALostVoteElectsNoSecondLeader` |
| The ledger gives a term to one candidate | P1 | not in 300 \* | the same |
| The ledger records nothing for a term that has passed | P1 | 106 \*, then not in 400 | `NO_TERM_CHECK` in `spec/evidence.pml` |
| The ledger elects no log that lacks its entry | P1 | not in 300 \* | `TheLedgerGivesATermToOneCandidateWithAFullLog` |
| A sole voter beside a second writer uses the ledger | P1 | 1 | |
| A vote counts only for the process that asked | P1 | not in 300 \* | `AVoteCountsOnlyForTheProcessThatAsked` |
| A heartbeat commits only what this process acknowledged | P1 | not in 300 \* | `ARolledBackTailThatDivergesIsNeverCommitted` |
| A restart enters the highest term | P6 | 10 | |
| A restart waits for the bucket | P6 | 5 | `ABareMajorityThatRestartsWaitsForTheWitnessesAndSaysSo` |
| A restart counts by the newest voters | P6 | 237 \*, then not in 400 | `WhatClearsARestartedWriter` |
| A restart votes for nothing below its floor | P6 | 49 \*, then not in 600 | `TheFloorFallsToWhatCanHaveBeenSaved` |
| A sole writer does not vouch for itself | P1 | 386 | `ACopyOfASoleFoundersDiskCannotGoOnAlone` |
| An old disk that the majority needs is kept | P4 | 28 | `AnOldDiskThatTheMajorityNeedsKeepsItsIDAndCatchesUp` |
| A loss that the bucket shows halts the cluster | P6 | 21 | `ALossBeyondThePromiseHaltsTheCluster` |
| The barrier behind a change of voters | P4 | 2 | `TheLongestLogKnowsOfASettlement` |

Of the older plants, a gate that ignores the head was not caught in 600 seeds.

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

## What helped

**Checking the cause did more than adding faults.** Without evidence for votes, 250 seeds passed, because two leaders need an old disk at
that very moment. A check of each election's evidence fails at seed 2. A restart that enters no term went from 134 to 10 in the same way.

**More kinds of fault did little.** Stranded leaders, slow loops and power cuts during an install raised the seeds that drop a tail to
15 of 700, and still none showed that bug. Each new kind also thins out the others, which may be why four plants that were caught were
then missed. What is left needs three or four things within one round trip; the scripts hold those.

**A script must be seen to fail.** Four passed with their bug put back, or failed before their moment. In one the power cut happened to
keep an unsynced write, and in another the change of voters was not yet synced when the snapshot came.
