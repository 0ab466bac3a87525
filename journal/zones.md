# Zones, and saving in a bare majority

The one run at the design scale lost a zone, and with it its pace. Keelson knew nothing of zones, so two thirds of the feeds crossed one, and nothing could warn that one zone held the majority.

## A zone is reported, not replicated

The first thought was a field in the roster. That needs a level, a command for a member that restarts elsewhere, and a rule for the roll from the last release.
But both uses concern only members that are up: a learner follows a live writer, and a writer that is down is lost already. So the zone travels with each member's report, as its build does.
The price is that a writer which restarts knows no zone for a peer that is down, so `zone_critical` may clear until that peer returns.

`safe-to-stop` names the zones that would be critical, and still exits with 0. With five writers in three zones every restart leaves one, so a refusal would block every roll.

A learner never prefers the leader to a follower in another zone. The leader's loop is the bound on all saves, and a feed across zones only costs money.

## The ledger's pace

A bare majority writes the ledger before it answers, and did so at most five times a second, because each write is a version of one key and S3 slows down at millions of those.

| Option | Verdict |
|---|---|
| No pace | About 1.7 million versions a day, which the lifecycle rule keeps for up to two. |
| A larger credit for each term | A light load would spend it for nothing, and terms that come often would renew it. |
| Write early once 12 entries wait | It hurried moderate loads too, which broke the simulator's bound on the ledger's rate in one seed. |
| The same from 200 entries a second, out of a reserve of 200,000 | Kept. The first day has under 750,000 versions, and a light load is paced as before. |
| Two keys, written in turn, so that writes overlap | Not built. A candidate would have to take both, which changes the proof. |
| Let an archive segment stand as the evidence | Not built. It has no versions, but is one chain too, and so no quicker. |

By itself this took the median save from 250–266 ms to 129–140, at 300 changes a second in three runs of each build on idle cores. The target is 100.
The p99 went from 659–826 to 476, 532 and 1,051: a single slow write decides it in a run of 10 s.

We guessed that with no gap a save would take one and a half writes, about 80 ms. It takes more, because a change is likelier to arrive during a slow write than a quick one.
With a median of 40 ms and 300 at p99, the mean write takes 58 ms, and the mean wait for the one under way is 62. So writes that follow each other cannot get much below 120 ms. Only overlap can.

## Syncs do not overlap

A prototype let a writer begin the next sync of its log while the last was under way, and gained 3 ms of 17.5. It is not in the product. Linux reports a failed write-back to only one of the syncs on a file,
so another could confirm a batch that was lost. And the mark that tells damage from a torn write would trail by several batches, where P6 promises one. Both need a design of their own.

## A zone that returned moved the lead

The simulator showed it for a zone that had lost power. The others' dials to it were hanging, as they do while a machine drops every packet, so a returning writer heard too few of them in its first 300 ms.
It then leapt to a new term, as it must. A writer now abandons an overdue dial as soon as that peer connects to it.

A frozen zone's return also cost an election in two of three runs with 7 writers, 30 readers and 10,000 changes a second, all on 20 shared cores. The simulator does not show that.
The likely cause is that the catching up took the leader's cores, but that is not proved.

## Later

[The fleet's slow saves](fleet-tails.md) has what took a bare majority's save below 100 ms without overlapping its writes.
