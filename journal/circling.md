# The lead moves only when that helps

## The problem

At 7 million points a second, three faults cost nine leaders, and each began with no folds. Testers (models) also saw the lead move when all disks and links slowed together, and on a host that
starved every writer. On three writers that shared three cores, three kills cost six terms: `crash` three times, `sick: cpu` twice and `silence` once.

The simulator had shown none of this, since its maintenance held the loop up for 75 ms at most, and its links grew longer only by degrees. [Three scripts](../internal/lab/sim/circling_test.go) now show it:

| Script | Terms before | Terms now |
|---|---|---|
| Maintenance holds the loop up for up to 350 ms, as was measured on two cores. Three leaders are killed. | 10 to 17 | 3, and 1 to 3 as the load first begins |
| Every writer is paused for up to 250 ms, twice a second | 1 to 3, all through the minute | 0 to 3 as that begins, and none later |
| All disks and links slow at one moment | 1, in 5 seeds of 24 | 0 |

## What was wrong

Each cause was a comparison of unlike things. The figures are totals over all seeds, with that one correction taken out again.

| The rule | Its correction | Without it |
|---|---|---|
| A pause of over 100 ms was the leader's sickness, even if its own maintenance caused it. So was any pause on under three quarters of a core. | No pause counts while maintenance runs on a third of a core. A starved process gets less. | 124 terms in place of 76 |
| A long pause taught nothing, since it might have been a freeze. | A frozen process uses no CPU, so a pause that maintenance caused is known for what it is. Every writer learns it, and a successor has it from the start. | 132 in place of 76 |
| A writer that lost half as much time was better. Like writers differ so by chance. | A quarter as much, as for disks and buckets. | 8 in place of 5 on the starved host |
| A leader waited two of the *old* round trips for news that its followers' disks were slow too. | It waits by the age of their pulses. | A term in 6 seeds of 24 |
| Raft's check for a majority allowed for the round trip that was last measured. | While a majority is heard and has yet to answer, it allows for the longest. | A term in 3 seeds of 24 |
| A leader's rehearsal waited behind its backlog, and a follower's did not. | The rule that a queued call has not stalled now covers rehearsals and uploads. | A handover, in `TestABacklogAfterASharedFaultMovesNothing` |
| A leader's rehearsal was cut off after half a second, and a follower's was not. | [The cut is deleted](bugs/throttled-leader-loses-a-match-by-chance.md). | One match lost in 8,000 |
| A trial's repeats waited for the node's budget, which a leader's own work had spent. | They no longer wait for it. | On a bucket that throttles 70% for all, a handover in 21 runs of 523, against none of 317 |

## Elections among slow disks

With syncs of 1.1 to 2.5 s and a minority lost, no rollup had landed for 16 to 22 s. In the simulator, with syncs of 0.9 to 2.7 s, six failovers of eight took two or three ballots.

- Followers wait half of their own usual sync for a silent leader, so they give up at different moments. The last to do so completed two candidates' pre-votes at once. Turns now begin when a majority has given up, which only rests had done.
- A candidate began a new ballot after three usual syncs, or once a voter's disk counted as dead. That voided a vote which was about to arrive. The time limit now yields to a vote that is being synced, and a candidate that could win no other ballot keeps its own.
- The leader gave up on its own entries as on a client's, after 10 s or when one disk seemed dead. The entry was then saved all the same, and had opened a job that nobody ran. That cost two or three more commits. An entry of its own now waits until its term ends.

In 40 seeds each failover now takes one ballot. The last correction alone cut the longest wait for a rollup from 40 s to 25. What is left is four commits in series, each of which waits for two syncs or, where a segment
fills, more. The promises state that as a bound. Writers that rank each other differently can still split a vote, as they did in one seed of an earlier run.

On links with a round trip of 1.2 s, followers also waited a whole one for a silent leader, and one failover in the tests took 10.1 s. Half was not enough: another seed took 10.1 s too, and the worst of 120 fresh ones 10.0.
They now wait a third, and the worst of those takes 9.6 s. The rest is three and a half round trips and up to three syncs in series.

The changed order of events then showed an older race. Three writers that were cleared within a millisecond each ranked itself first, and two leapt while the third was winning. A writer now leaps no sooner than a ballot after it was cleared.

A candidate with a majority, and with no bucket of its own, gave its ballot up when its first write of the ledger failed, while a peer was about to make the next.
That cost two terms in one election. It now waits for up to 1.2 s, but only if it already knew that its bucket fails. Waiting in every case was tried first, and a test of forgotten votes then elected a leader where it expects none.

## What failed

- **Waiting longer in proportion to the CPU strain that all candidates share.** By its square, the starved host cost 24 terms in 40 seeds, against 26 with the plain rule. In direct proportion it cost 20, but one pause of a follower would then slow the next failover. Both were dropped.
- **Leaving the mean alone during maintenance's pauses.** It then never decayed, and the few samples at the edges of jobs added up to `sick: cpu` in 6 seeds of 16. Such a pause now counts as time well spent.
- **The age of the last answer to a heartbeat**, in place of the pulse's. One answer that is on the wire as the links slow makes that look fresh.
- **Never standing again while no majority is live.** After restarts, it is a new request that teaches a candidate the others' term, so nobody was elected.
- **Blaming the measure of the usual sync** for the dropped jobs. We thought that each sync was counted twice, once as taking no time. The fix changed no figure in 40 seeds.
- **Half a second of patience for every leader that computes** was not built. It would make the first pauses free, and every freeze at peak load five times as long.

When such a fault ends, the leader may still be in a sync of 3 s while the others have been quick for 2. That moved the lead in 2 seeds of 100, and is left, since a disk that hangs looks the same.

The first pauses therefore still cost terms. [Nothing tells them from a freeze](no-fix.md#a-leaders-first-short-pause-costs-a-term) until they have ended.
