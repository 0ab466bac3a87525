# The lead is held by results

## The problem

The first release decided who leads with 14 mechanisms and 31 durations, each added for one fault. A review by reading found gaps between
them in both directions.

| It should have moved, and did not | It moved, and should not have |
|---|---|
| A leader whose disk hung, among disks that had been slow | One large change on narrow links toppled 12 leaders, and was never saved |
| A leader with two links cut, while a third follower's disk hung | One lucky probe, under a bucket that throttled everyone |
| A leader that landed no maintenance: no executor, a stuck call, a failed probe, no right to read | A follower restarted |

The cause was the same on both sides. Each mechanism asked *why* the leader might be unwell, against a fixed limit. None asked whether
it gave results, or whether anybody else would.

## The rule

A term ends because the leader is gone, has no results, or is asked to go. For the second there is one rule: the leader fails at
something, and for a while a successor is seen not to. It is a table of six failings in `lead/judge.go`, and one ranking.

| Removed | What does its work |
|---|---|
| Successors named by the leader | Each follower ranks the candidates from the pulses that it already gets. |
| A pre-vote kept until its receiver loses the leader too | The candidate asks again as soon as another peer reports no leader. |
| Yielding to another candidate; a sick writer's hold-back | The ranking. |
| Abdication, and 7 s out of elections | A handover like any other. If it fails the leader steps down and stands last, but it does stand: it may hold the only log that can win. |
| Shedding ingest for a slow disk | Nothing. Ingest does not use the disk. |

With 5 writers at 2,000 changes a second on loopback, three runs of each build in turn, the failover did not change. A crash cost 15–20 ms
before and 15–19 after, a freeze 112–123 and 112–124, and a transfer 7–9 and 9–11. The longest wait in a rolling restart fell from 36–57 to 26–33.

## What the first version got wrong

It passed every scripted test and the simulator's seeds. A second review by reading then proved 18 faults in it and in the
[ledger](old-disks.md), each with a test. Those of the lead:

| We had assumed | What happened | Now |
|---|---|---|
| A lower strain is a better writer | A follower that had just restarted had not been failing for *long*. It took the lead after 347 ms, under an outage that all shared. | A successor must have succeeded at the thing. |
| A margin of four keeps like disks apart | One write can be four syncs. With 1 s syncs on every disk, there were 7 to 9 terms a minute. | Each sync is progress. |
| A worse failing vetoes a handover | Followers with 250 ms syncs left the lead with a writer that had no bucket, for ever. | Only a greater strain vetoes. |
| Any bytes that move are progress | A leader with 30 KB/s links kept its term beside followers with fast ones. | The followers time 256 KiB among themselves, and only while the leader's entries are slow. |
| The best successor can win | Followers that heard only the leader: 147 terms in 20 s. | A writer that hears no quorum is no candidate. |
| A follower that has acknowledged more is at work | Half a batch was acknowledged, nothing could commit, and the leader stayed for ever. | Progress counts from what has its evidence. |
| A writer that gave up should rest for a fixed time | The fault moved to its only peer, and the gap was 10.9 s. | The rest only orders the candidates, and it shrinks. |

The wider search then found a loop between two failings. Every disk but one was slow, and that writer could not maintain. It got the lead for
its disk and lost it for its maintenance, every 3 s, and no rollup landed. The others now pass it over. They first learned that from the record of terms, which lacks
the reason when a handover's election fails. Now they remember its last pulse as leader.

A ballot began when a vote was cast, so on disks that take 100 ms it had ended before the vote was sent, and a handover cost a second
term. It now begins again at the sync. If only the voter's disk is that slow, the candidate still stands again, which costs a term. To wait
for every peer that is writing would also wait for a stalled leader, for up to 2 s.

The simulator had missed the rest for two reasons. It counted a change only if it applied within 100 ms, so it could not draw a bucket as
slow as S3. And no check counted terms, so a storm passed. See [simulator.md](simulator.md).

## Maintenance

A leader that is behind says so, and each follower tries that work without effect. Only a follower that passes is a successor.

Measured in fake time, with a 40 ms bucket and a stand-in for the voter that waits 2 s (`internal/maintenance/trial_test.go`).
Of 21 faults of the leader alone, the work landed on another writer after 2.2 to 3.1 s for those that fail, and 3.0 to 3.9 s
for those that hang. Throttled deletes alone took 6.5 s, as a collection slows down four times before it counts as failed. The same faults on all
writers, and a deleted head, a locked object and a refused result, moved nothing in 15 minutes. A trial took 1.3 s and 22 to 55 requests.

Options, argued and not built unless they have a result:
- *Lateness as the signal.* It cannot tell a backlog from a fault. Instead `Behind` is worked out every 100 ms from the steps under way and
  the setbacks whose work is still due, so no path has to clear it.
- *A follower tries any old open job.* With a poison file keeping the leader behind, each long healthy job would move the lead. So the
  leader records a stall as a setback of a job that stays open, which level 1 already has, and followers try only setbacks.
  The first version recorded one for each attempt. That parked a hanging job in mid-call, where `job retry` does nothing; an existing test caught it.
- *Kill a silent call.* A slow executor would never finish. It is named and left running.
- *Judge each call by itself.* The engine queues calls for its cores, so a backlog would look like a stall. A call shares the deadline of those before it.
- *Delete a made-up key as the trial of deletes.* It passes for an object that nobody may delete. The follower repeats the leader's own gated delete.
- *One success passes.* The end of a shared fault then moves the lead, since the leader is in its back-off. A follower that has failed must
  succeed twice, with a failure of the leader in between. Without either half of that rule, `TestTheEndOfASharedFaultMovesNothing` fails.
- *A fixed 2 s rest.* Under a shared hang a follower sent up to 11,014 requests in 15 minutes. With a rest that doubles to 16 s, and the last head remembered, it is under 4,500.
- *Bar a node that was behind as leader.* A fault that moves among three writers would soon find no successor. Only a pass that was
  not made good bars its lane, for 5 minutes, doubling.
- *A failed job for each unreadable window.* They would push other setbacks out of the 1,024 that are kept. Eight a table are named.
- *The probe only in Lead and Trial.* Built, and wrong: a node on an unfit store never leads, so it never stopped. The node still runs it once.
