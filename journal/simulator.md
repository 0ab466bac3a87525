# The simulator

`keelson chaos` had run 1,100 faults on real processes and found no broken promise. But it tries about one fault in a few seconds,
cannot repeat a run, and cannot stop a node between two lines. The rules most likely to be wrong need three or four things to coincide.
So `internal/lab/sim` runs the production node in one thread, and a seed decides everything else.

## Choices

**What is real.** All of `internal/node` and what is below it: joining, the identity file, the log and its recovery, snapshots, the loops,
feeds, the probe and maintenance. The fakes are its four seams: `machine.Runtime`, `disk.FS`, `peer.Network` and `bucket.Store`. The checks
see inside a node only through `node.Observer`. `testing/synctest` was not tried: it fakes time, but does not fix the order of goroutines.

**Blocking code** runs as coroutines (`iter.Pull`). A signal, semaphore or timer wakes its own waiters. Contexts and the replica's channel are
real and tell nobody, so they are polled, once each time that a process runs out of runnable tasks. That is 9% of the CPU. At first a dead
process's calls returned errors so that its tasks would end; code that ran on with results it could never really get then panicked. Now a
task ends by a panic where it waits.

**One oracle, not a search.** The simulator sees every apply, so it keeps the one true log and its own state machine, and checks each
answer as it is given. A read is linearizable if its index is at least what was saved when it began. No history is searched, and a run
stops at the faulty step. An entry's evidence is checked at the commit itself, with arithmetic of the checker's own, so a missing fsync
or a missing write of the ledger needs no power loss to show.

**Few kinds of fault to a seed.** Each seed draws 2 to 11 kinds, and its own latencies, log tail, batches and size. Healing everything at
once would have hidden the stall of seed 295 below, so a seed has phases:

| Phase | Seeds | What is demanded, besides the checks that always run |
|---|---|---|
| One fault that all writers share, or a follower's restart | 20% | No new term |
| A storm, by the clock and at votes, changes of voters, snapshots and writes of the ledger | all | |
| Within it a duel: each election draws who gets the entries, whose disk stalls, and who hears whom | 40% | |
| No minority and no bucket | 10% | Each writer saves or refuses |
| A minority with any mix of faults | all | A client is told of a saved change in 10 s. A due rollup lands within 10 s of the one before it, and each of those adds at most 2 s |
| Calm | all | All work is done, and every table is right |
| A majority or all are rolled back, past what the witnesses name | 10% | A refusal. With the bucket down, a halt once it is back |

**What is excused.** A saved entry may be lost only if two or more of the voters that held it are on old disks at once, and only if no
rolled-back writer voted against what a peer or the bucket had shown it. The cluster must then halt if the bucket or any writer's state still
names a lost entry. A leader that applied an entry, and lost power before it wrote its commit index, leaves no such trace.

**Cost.** The first version took 0.37 CPU-seconds a seed and simulated 48 s, most of it waiting for rollups of windows in the future.
Without that wait, and with a hand copy of the node, it took 0.078 on today's machine (300 seeds). With the real node it takes 0.14
(4,000 seeds), and simulates 10 s. With these phases and up to 7 writers it takes 0.25, measured at a load average of 25 to 80
(10,000 seeds). Comparing Raft's voters with the roster at every flush was 23% of a run; it is now done when the applied index moves, since
nothing else changes either. The rest of the profile is flat.

## The copy that it ran at first

For its first 100,000 seeds the simulator ran only the Cores. The loops around them were a copy, since deleted, which had drifted:

| The copy | The node | What running the node showed |
|---|---|---|
| Writers had no connections, so no dial, keepalive or timeout | Two connections each way, closed after 2 s of silence | Writers that woke from a common pause timed out their own connections, and took that for the leader's death. Silence is now counted in rounds |
| Each term started its maintenance at once | It waited for the last term's to return | One stuck executor call idled every later term. The copy was right, and the node now does the same |
| No probe; a compactor started from any checkpoint | Maintenance waited for the probe, and a compactor for a confirmed read | A leader whose probe had not passed was out of sight |
| A disk was a list of records, written whole or not at all, and a start took no time | Files, renames and syncs | Two scripts relied on an instant start. With `Sync` at 400 ms on every writer, 3 of 8 seeds of `TroubleThatAllShareMovesNothing` hold an election, where none of 8 did |
| A dial and a snapshot were one call, and a message had no size | Streams | A reader left each feed before a large entry had crossed a narrow link |
| A feed answered from the Core's status | From a status up to a tick old | A reader that left a cut-off follower went to the leader in 19 of 30 seeds of its script, and in 6 with the copy. It now remembers who leads |
| No check of the claim, no remembered writers, 2 s to hand over | Both, and 3 s | Nothing |

One check had to move. Messages to two peers leave on two connections in any order, so an acknowledgement seemed to follow a later vote
(7 of 300 seeds). Votes are now checked as the Core sends them.

**Why 100,000 seeds missed what a review found.** The last three reasons are judgements from reading, not experiments.

- *The code was not run:* Pebble's recovery, the probe, and the wait between terms.
- *The fault could not be said.* No bit flipped, no executor hung, no address changed, and no link had a bandwidth.
- *The fault was excused.* An old copy that the witnesses would have passed was wiped by the simulator, and no more than a minority of the
  disks was ever old.
- *The check asked too little.* One committed change counted as service, so a leader that answered nobody or landed nothing passed.
- *Terms were long.* A fault came every 0.1 to 1 s and lasted for seconds. Raft's Figure 8 needs several short terms in a row, each of whose
  leaders reaches a different few.
- *The window was never open.* Batches had their production size, 512 KiB, so Raft's unstable log and the entries waiting to be applied were
  almost always empty when a snapshot or a change of voters came.

## What it found

Seeds name runs of the code at that moment; any change to the code or the simulator gives other runs. So each bug has a scripted test,
and each such test was seen to fail without its fix.

| Seed | Broke | Cause | Fix |
|---|---|---|---|
| 2050 | P1 | One slow clock in a bare majority set the wall clock back by days. Ids were then too far ahead for a refusal to be remembered, and a copy in flight was applied after the refusal | Judge ids against destructive time too; a refusal that is not remembered leaves a re-sent request in doubt |
| 295 | P4 | Restarted writers voted only for the log of a peer whose disk had stalled. Nobody ever led | A peer that cannot win says so, and sets no floor |
| 1905, 2451 | P4 | Two writers each ranked themselves first, and split every vote in step. Taking out the library's random timeout had taken out what breaks ties | From the second ballot on, each adds a wait of its own |
| 1410 | P4 | A replacement was ready once its settlement applied, but the commit index was not on disk yet. Another lost disk and a power cut left the cluster joint for good | Ready waits for that write |
| 747 | P4 | Two writers that needed snapshots asked each other, for 5 s a time | Only a fresh follower is a source |
| 348 | P6 | A copy of a directory from before it had joined was taken for new: it skipped clearing, or searched for the cluster for ever | It is not new, and starts over if it is behind its witness |
| 461 and 8 more | liveness | A restarted writer exited as a duplicate of its own dead process, whose messages were still arriving | An objection names its process, which left 4 failures in 2,500, and needs an echo from the first |
| 10 | liveness | After `confirm-clock` the sweep rested for half of the jump | The horizon jumps too. My fix put it in the future after a restore, which the restore test caught |

Scripts found six more. I expected the first four from reading; the last two were surprises.

| Broke | Cause | Fix |
|---|---|---|
| P6 | A candidate asks for votes before its term is on disk, and answers gave only the durable term. A rolled-back writer that all had answered voted twice in a term. The model has no unsynced term, so it could not show this | Answers give both terms |
| P4 | The longest log had missed the commit of a settlement, and waited for a majority of the old voters that was gone | A leaderless writer takes a peer's word for that commit |
| P4 | A leader whose heartbeats got through, and whose entries did not, led for ever | It gives up after 1.5 s, and stays out for 7 |
| an election | A call to campaign that came after its handover had timed out unseated the leader, though a comment said that it could not | The call names an index |
| an election | When every writer paused at once, the leader woke sick and trusted its peers' reports from before | For CPU and load it waits for a report made since, which costs up to 100 ms |
| load on the leader | A reader that had been paused blamed a follower for a slow dial, and took a snapshot from the leader | A dial that succeeds ends the blame |

Giving up the lead took five tries, each corrected by seeds. The first excused a leader with peers behind its log, which is every new leader,
and let the same writer win again a second later (about 20 failures in 2,000). The second counted only trusted peers, and restarted ones stay
untrusted until the very entries that were being lost arrive (4 in 2,000). The third passed every run until the one below.

## 100,000 seeds

Seeds 1 to 100,035 ran at a458aa5, and 9 failed. These replay on that commit. A separate 10,000 seeds, just after it, had found nothing.

| Seeds | Broke | Cause | Fix |
|---|---|---|---|
| 54090, 72086, 86004 | P1 | A rolled-back disk held a tail that the real disk had overwritten. The leader had trimmed the entry by which it would have noticed, and its heartbeat committed that tail | A heartbeat commits only what this process has acknowledged |
| 4311, 52113 | P4 | One peer that never finished its snapshot excused a leader whose entries did not get through | Only that peer is left out of the count |
| 81732 | P4 | So did peers whose disks had been sick, since strain fades slowly | Go by what the peers say has arrived, and not by their health |
| 88522 | P4 | Two such leaders took turns, as each came back before restarted peers had let go of its log | Give up sooner and stay out longer. By the same arithmetic, three among seven writers can still take over 10 s |
| 66744, 90940 | liveness | Late words of a wiped writer's old id made its successor exit, for a name that was taken | That objection needs an echo too |

The same range again, 100,008 seeds at be9fd22, broke no safety promise but failed P4 14 times (8254, 54063 and others), all through my fix for 81732.
An entry had arrived and its acknowledgement had been lost, so the leader took a bad link for a slow disk for ever. Having arrived now excuses
it only for as long as a disk can be slow without stalling.

The second run, of 100,008 seeds at be9fd22, found no breach of safety and 14 of P4. All came from one of the fixes above: an entry that had
arrived, but whose acknowledgement was lost, excused a stuck leader for ever (ca77765). Seeds 1 to 100,000 then passed at 0efccf9, and again at 07ddd21.

Some failures along the way were the simulator's own: a wall time that reached the Core one tick late, a new clock origin under a replica that
outlives a start over, an exit remembered after a wipe, an unconfirmed leap of time that outlasted the deadline, a check that took a claim's reserved key or an object from before the first
maintenance for an orphan, and withholding the witnesses from a copy that they cannot detect, which stalled elections. That copy is now treated
as if it had been older than its witness. A review found that this also excused a copy that really was older, which now fails the run.

## What the wider search found

These came from about 45,000 seeds, run on the rules of [old-disks.md](old-disks.md) and [lead.md](lead.md). With one old disk, no seed lost
a saved change. Each fix has a test that was seen to fail without it; most are in `voter/found_test.go`.

| Schedule | Cause | Fix |
|---|---|---|
| Writers all move, and a dead process's pulse arrives late | The first word from a peer fixed its address | An absent peer's address may be corrected |
| Two followers move | Only a writer with no leader looks in the bucket, so they never met | Pulses also go to the roster's address |
| Two stale writers each report the other as fresh | A learner moved once a round trip, and sent its open requests again each time: 22,000 copies in 7 s | A new feed is kept for 300 ms |
| Of two voters, one returns from a copy that knows only the other | It seemed dispensable by its own old roster, and started over. No majority was left | The leader says whether it can be replaced |
| A leader's entries stop getting through, with the followers at different indexes | An index had its evidence and did not commit, and its acknowledgement passed for progress for ever | Progress is what is beyond the evidence |
| Its one follower is too far behind to lead, and the third writer is cut from it | It saw no successor, and the follower refused its vote while it heard heartbeats | It steps down all the same |
| A peer names a tail that its stalled disk never syncs, and loses power | The floor of a restarted writer stayed at that tail, and nobody led | Only a synced log is remembered |
| One writer loses its entries, and another cannot read data | Each looks healthy as a follower, so they passed the lead between them | Among equals, the one that has not led for longest is first |
| A handover for maintenance, and the successor's election fails | The old leader won the next, and took 5 s to give way again | It stands last from the start of the handover |
| In a bare majority, each of the leader's writes of the ledger takes 0.7 s | No one wait reached 1 s, and a rollup took over 10 | The mean wait counts too |
| A leader cannot read data, and a compactor replaces the files during the trial | The rehearsal read collected files, and failed on healthy followers | Each repeat reads the live files |
| The bucket throttles 30% for everyone | A retry of the witness was two requests, and seven failed in a row | It is one, and comes after 100 ms |
| A bare majority, and 10% of everyone's requests go wrong (a script, once the last fix had changed its dice) | Three lost requests, at 400 ms each, moved the lead | The second call starts after 150 ms |
| All are rolled back with the bucket down, which returns after the log has been trimmed | The witnesses were compared only with entries still held, so nothing halted | The first entry of each term is remembered |
| All five are rolled back with the bucket down, and a peer shows a longer applied log after a voter is trusted | Trust ended the floor | No log wins that lacks an entry known to be saved |

The two about the bucket lower a probability, and do not make it zero.

Four longer runs followed, each after the fixes of the one before: 50,000 seeds with 8 failures, about 70,000 with 6, about 25,000 with 9
(5 of them a new check's own), and 31,750 with 1. No run of 200,000 has been clean yet.

| Schedule | What went wrong | Now |
|---|---|---|
| A founder dies between its identity's rename and the sync, runs on, and loses power | The unbound identity came back, and **the log was moved aside as a failed attempt**. No disk was old. | The directory is synced before it is used |
| The founder returns on a copy from before it founded, at a new address | It made a second first state, which differed | It makes none if the bucket shows saved entries |
| Of two voters, one restarts, and the other then returns on an old copy | The floor named an entry that nobody held, for ever | It stops at the longest log that is left |
| The only quick disk is on a writer that cannot maintain | The lead went to and fro, and no rollup landed | That writer is passed over |
| A rollup outlasts the grace | Its inputs were collected, and the leader was blamed | Collection waits for it |
| One request of a follower's first probe is lost | Every trial waited 10 s behind it | A trial ends that probe |
| A writer gets the lead for its trial, and an operator moves it on at once | The pass counted as not made good, which barred it for 5 minutes | Only a term that falls behind bars |
| An operator's requests queue up for a successor that cannot take over | Handovers followed each other, and no change was taken | A failed one is followed by a rest |

These were open at the second release. [only-copy.md](only-copy.md) and [lead-policy.md](lead-policy.md) say what became of them.

- **A term is won twice**, after all writers are rolled back past an election while the bucket is down. Closed.
- **A leader with narrow links has the only long log.** It gives way, and wins again before anybody has caught up (seed 22,755 at 2cc980f). One cause is closed.
- **Only the leader's bucket is slow**, and it never counts as behind (seeds 21,307 and 14,747 at 2cc980f). Closed.
- **A loss by several old disks that the bucket shows, with no halt** (seed 18,324 at 9abeb18). Closed.

Four failures were the search's own, and were put right there:

- Two entries in flight, one to a message, carry less than the load offers. One seed in 12 still gets both, and skips the two timed phases.
- It rolled back a sole voter, whose disk is a majority. That cluster halts and says so. Only that one disk is spared.
- It gave a rollup 10 s behind a backlog that was landing once a second. Each rollup of that table now adds 2 s, up to 10 s from its landing.
- A flip in the format of a snapshot's header reads as a newer build's work. The writer exits and says so, and the run replaces its directory.

## Planted bugs

[planted-bugs.md](planted-bugs.md) lists each, and whether seeds alone find it.

## The library's traps

The tests are in `internal/cluster/voter`, less the prefix `Test`. [raft-mechanisms.md](raft-mechanisms.md) says how each trap is closed.

| Trap | Test |
|---|---|
| A learner must not campaign, never forgets its leader, and may bring back a higher term | `ALearnerForgetsItsLeaderAndNeverCampaigns`, `OnlyAWriterHasACore` |
| A learner must still grant votes, but counts toward nothing | `APromotedWriterVotesBeforeItKnows`, `ALearnerCountsTowardNoMajority` |
| A transfer to a learner is ignored in silence | `ATransferToANodeWithNoVoteIsRefusedByName` |
| `Step` checks no sender; takes proposals; reads an empty message as a call to campaign | `MessagesThatASenderMayNotSendAreDropped` |
| Partial partitions | `OneBadLinkCausesNoElection`, `AnIsolatedLeaderStepsDownAndRefuses` |
| Heartbeats alone keep a leader; there is no call to step down | `ALeaderWhoseHeartbeatsAloneGetThroughGivesUp`, `ASickLeaderHandsOverOnceAndStaysAway` |
| A paused leader still says that it leads; missed ticks come in a burst | `ALeaderThatWakesFromAPauseDecidesNothing`, `FollowersThatWakeFromAPauseBlameNobody` |
| Timeouts and split votes | `TheFirstInRankTakesOverInOneTerm`, `WritersThatDisagreeOnTheirRanksStillElect`, `PatienceFitsTheJitterSeen` |
| A change is dropped in silence; several changes go joint | `JoinsSurviveAFaultAtEachChange` |
| A change with no type adds a voter; an invalid one panics; the veto | `AConfigurationEntryDoesOnlyWhatTheRosterAllows` |
| The automatic leave stalls | `AJointConfigurationIsLeftAfterAFailedTransfer` |
| A removed leader leads on; a removed node never hears | `ALeaderHandsOverBeforeItIsRemoved`, `AWriterRemovedInItsAbsenceIsToldAndDisturbsNobody` |
| The commit index is safety state | `AReplacementThatIsReadyStaysSettledThroughARestart`, `TheLongestLogKnowsOfASettlement` |
| A transfer drops proposals | `ChangesWaitOutATransfer` |
| The call to campaign is lost, or late | `ALostCallToCampaignCostsOneTimeoutAndALateOneNothing` |
| A transfer behind a change is lost; transfers put off the quorum check | `ATransferRightBehindAChangeOfVotersSucceeds`, `TransfersDoNotKeepAnIsolatedLeaderInOffice` |
| Old replies confirm new reads, also across a restart | `DelayedHeartbeatRepliesConfirmNoLaterRead`, `AnAnswerToAnEarlierProcessConfirmsNoRead` |
| A sole voter answers too early | `ASoleVoterConfirmsNoReadBeforeItHasCommittedInItsTerm` |
| Reads vanish; a read must not join an earlier round | `AReadJoinsNoRoundThatBeganBeforeIt`, `AnIsolatedLeaderStepsDownAndRefuses` |
| A forwarded proposal lands under a later leader | `ADelayedForwardDoesNotLandInALaterTerm`, `AChangeWhoseAnswerIsLostIsAppliedOnce` |
| Committed entries may not be on disk; `MustSync` ignores snapshots | `AChangeIsAnsweredOnlyOnceAMajorityHasSyncedIt`, `ASnapshotIsAcknowledgedOnlyOnceItIsDurable` |
| Asynchronous writes hide a dead disk | `ASickLeaderHandsOverOnceAndStaysAway` |
| A restart skips changes of configuration | `ARestartReplaysTheChangesBehindItsSnapshot` |
| Nothing is batched; pending reads are unbounded; learners cost their square | `ChangesAndReadsThatArriveTogetherShareTheirMessages`, `TheLeaderSendsNoMoreForMoreReaders` |
| Heartbeats understate staleness | `HeartbeatsFromADeposedLeaderMakeNobodyFresh` |
| A lost snapshot stalls its peer; one that omits its receiver loops | `AJoinerLoadsFromAFollowerThoughTheFirstHintsAreLost` |
| A lost disk panics, loops, or elects a lagging writer; a commit beyond the log | `ALostDiskIsReplacedUnderTheSameLeader`, `ALostDiskHelpsNoLaggingWriterToWin`, `ACommitIndexBeyondTheLogStartsOver` |
| Keeping a sick writer from standing can leave no leader | `ASickWriterLeavesTheElectionToAHealthyOne`, `ASickWriterWithTheOnlyFullLogStillStands`, `TheLeadGoesToTheHealthiestWriter` |

These do not apply, or every test would show them:

- `ApplyConfChange` without an entry, lease reads, and `raft.Node`'s queue of ticks: none is used.
- The library's random election timeout: only a leader is ticked. `TestASeedAlwaysGivesTheSameRun` needs no hook in `crypto/rand`.
- Founding at index 0, `MaxSizePerMsg` of zero, and a nil `HardState`: any cluster would panic as it formed.
- Messages in order of id: readers are not in the configuration, and each peer has its own queue.

## What it does not cover

Full disks, the log of level 1, the frames and the HTTP upgrade, TLS, a restore, two live processes on one directory, monotonic clocks that run
at different rates, and large catalogs. Code takes no time and tasks never overlap, so it says nothing of speed or of data races. In the storm,
faults stay within the promises: one old disk whatever else is wrong, at most a minority of old, damaged or lost ones, and one wrong clock.
