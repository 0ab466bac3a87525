# Failing over in tens of milliseconds

## The problem

With the library's timers, a crash of the leader cost 1,311 ms and a freeze 1,341 ms ([baseline.md](baseline.md)). Tuned etcd
takes 337 and 364 ms under the same load generator. Nearly all of that is waiting. A follower waits out a timeout, and then a
random part of another, so that two followers seldom stand together. The election itself is two round trips and an fsync.

This is the first design. [lead.md](lead.md) says what has since replaced its named successors, early pre-votes and rules for health, and [gap.md](gap.md) what has replaced its wait for a silent leader.

## What replaced the timer

| Wait | Replaced by |
|---|---|
| The timeout, after a crash | The closed connection. The kernel sends it even for SIGKILL. |
| The random part | An order of successors that the leader names in each pulse. They stand 20 ms apart. |
| A pre-vote that comes before its receiver has noticed too | The receiver keeps it, and answers when it does notice. |
| A client's timeout on a change in flight | Each node sends its unanswered changes to the new leader at once. |
| Heartbeats behind data, or behind an fsync | A connection of their own, and asynchronous writes. |
| Readers losing their source | Readers pull from followers, so the leader's death does not touch them. |

Followers are never ticked at all, which also took the library's only source of randomness out of the simulator.

We considered choosing the successor from the followers' last entries, exchanged after the loss. That needs one more message
delay, and two followers that have heard from different peers choose differently. A named successor whose log is behind costs
one step of 20 ms, so we did not build it.

With 5 writers, 60 readers and 2,000 changes/s, the first version gave 37 ms for a crash and 129 ms for a freeze (medians of 10).

## How long to wait for a silent leader

Silence still needs a timeout. We ran five builds at once, each on its own 8-core machine with a quarter of the customer's load:
5 writers, 15 readers, 500,000 points/s, and 300 changes/s with bursts of 3,000. The bursts saturated the machines (save p99 was
356 to 787 ms). Each ran 4 minutes with no fault and then had its leader frozen 10 times. The heartbeat was 20 ms.

| Timeout | Needless elections | Until a change is saved, median / worst | Save gap, median / worst |
|---|---|---|---|
| Fixed, 40 ms | 1 | 50 / 59 ms | 70 / 76 ms |
| Fixed, 60 ms | 0 | 65 / 81 ms | 78 / 99 ms |
| Fixed, 100 ms | 0 | 109 / 134 ms | 125 / 250 ms |
| Fixed, 200 ms | 0 | 210 / 219 ms | 237 / 543 ms |
| Adaptive, from 100 ms | 0 | 114 / 138 ms | 130 / 162 ms |

That is one short run each, on machines that were not equally fast, so we also read the silences that followers logged during
30 minutes at the full 2 million points/s ([separate-machines.md](separate-machines.md)). An election needs three of the four
followers to give up together.

| Timeout | Silences that one follower would not have waited out | Episodes in which three would not |
|---|---|---|
| 50 ms | 22 | 1, while a million files were being loaded |
| 60 ms | 9 | 1, the same |
| 100 ms | 4 | 0 |
| 250 ms | 0 | 0 |

Three of the four long silences came in the steady part, and two of them were at the same moment: 160 and 229 ms. Pre-vote was
all that stood between that and an election. So 60 ms would halve the gap and is too close to the edge; 100 ms is the floor.

**Fixed (baea030) or adaptive (5db06c8)?** On these runs they cannot be told apart: neither elected needlessly, and their gaps are
within 5 ms. The adaptive one waits twice the longest recent silence that proved harmless, and 1.5 s when every successor is
starved too. We kept it for what a fixed timeout cannot do: on a machine whose hiccups are longer than 100 ms, a fixed timeout
elects at every one, for ever. It has a price. During the bulk load above every writer was starved and the wait went to 1.5 s, and
a leader that fell silent then would have cost that much.

The design suggested lengthening the timeout while elections repeat. We lengthen it only when the deposed leader proves to have
been alive, since a run of real faults should not make the next one slower.

## Health

A strain is a ratio with 1 as its limit, so that CPU, disk, bucket and the database's own load compare. The leader judges itself by
the present value and its successors by a peak that decays. It hands over only to one with half its strain.

- **A bucket that fails for everyone** fails for the leader first, since it probes more often. A successor must have probed with
  success since the leader's failures began.
- **The cool-down was too blunt.** We first waived it when the others' held bucket strain was near zero. After a few faults in a row
  nobody's was, and a leader that was cut off from the bucket stayed for 4.7 s (9.0 s at worst, of 8). It is now waived when a majority
  has had no failed probe for 2.4 s: 1.3 s (1.6 s at worst, of 30).
- **A stalled disk** costs 0.34 s when the successors are rested. With a stall every second or so the earlier victims still carry
  strain, the leader must be twice as bad before it goes, and 50 such trials gave 0.55 s and 1.85 s at worst (0.61 and 2.9 s in a later 94). With 8 s
  between stalls, 10 trials gave 0.34 s and 0.40 s at worst.
- **Load follows the lead.** Loading 50 million files as fast as 4-core writers could take them moved the lead seven times in 200 s,
  at intervals that grew from 5 s to 83 s. The cool-down worked as designed, and the handovers were still useless.

## Wrong guesses

- We thought that one closed connection was the signal. A dead leader's last entries can still arrive on its other connection, and
  would make it the leader again until the timeout. Each connection now reports its own end.
- We thought that a planned stop was the easy case. A rolling restart made requests wait 206 ms, and the handover was not at fault.
  The restarted writer held changes while it replayed its log, and then waited up to 40 ms for the leader to redial the connection
  that carries answers.
- We thought that those two fixes ended it. A rolling restart still waits 76 ms (100 at worst) with 60 readers. A writer is cleared while
  it still replays its log, and each change that it passes on waits behind slices of that. A build that refuses until it has caught up
  confirmed it: in two alternating pairs of 10 trials with 8 readers, 21 / 27 and 20 / 32 ms against 45 / 72 and 42 / 55. It also made a sole
  writer refuse requests that it should serve, and it came after the last promise check, so it is not in. It should be, limited to a writer
  that follows another.
