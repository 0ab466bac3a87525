# How many writers keep the running sums

## The problem

[Every writer folds](warm-successors.md), and nobody had measured what that costs. A profile of five writers on feed C then showed the five folds taking
45% of all their processor time. The requirement is that a second failover, and the loss of the leader's zone, still find a warm successor.

## What each standby costs and saves

`0aa8a6e` lets a build choose the number: the leader folds, and so do the first few other writers in the roster. Each number ran three times on 16 idle cores, with five writers,
`--realistic`, feed C, windows of 15 s, and two crashes of the leader as a window fell due.

| Standbys | All writers' CPU, ns a point | The six crashes, s late |
|---|---|---|
| 0 | 1,592; 1,772; 2,107 | 2.4 to 3.2 |
| 1 | 1,932; 2,057; 2,130 | 0.56 to 1.05, and once 2.8 |
| 2 | 2,098; 2,266; 2,749 | 0.47 to 0.82 |
| 4, which is all | 2,594; 2,712; 2,781 | 0.81 to 1.63 |

One run each of 0, 1 and 2 lost cores to the host, and gave the highest figure. So a standby cost about 240 ns a point, which is half a core. A cold successor
cost 2 s more on a window of 15 s, and has been measured at 9 to 16 s more on a minute.

Two standbys gave the best times here. That was because all writers shared the cores, and each standby numbered its series afresh and encoded the window just as the leader needed them.
[Both have since gone](seven-million-series.md). What remains is about 60 ns a point for the sums, and one request for each flush.

## The first choice: all of them

- **The roster knows no zones.** Five writers in three zones may have two in the leader's, and seven may have three. To be sure of a warm writer after that loss and
  one more failover takes three standbys of four, or four of six.
- **An election does not go by the roster.** It ranks writers by health, lag, priority and when they last led, which no two of them need see alike beforehand. The run with one standby
  elected a cold writer. With two the winner was warm six times of six, but only because healthy writers tie, and the tie goes by the same order.
  Ranking by warmth would put a strained writer before a healthy one.
- **A new standby starts cold,** and reads the open minute and hour just after a fault, when the cluster has the least to spare.

So the most that could safely be saved is one fold of five, or two of seven: about one core of 56 at seven million points a second. That is not worth a new rule in elections.
Instead a standby was made cheap, and gives way to ingest when the cores are short.

## The cost since then

At `b386b235` and a few commits on, the build ran in turn with one in which only the leader folds, three times each on three cores of a busy machine. It had five writers, `--realistic`, windows of 10 s, and a part of the feed.

| All writers' CPU, ns a point | No standby | Four | Each |
|---|---|---|---|
| A, 0.7 million points a second | 2,000; 2,008; 2,082 | 2,200; 2,223; 2,226 | 54 |
| C, 0.35 million | 4,157; 4,220; 4,336 | 4,720; 4,931; 5,112 | 178 |

All four together are a tenth of the writers' time on A, and a seventh on C, so the choice stands.

**No number of standbys meets the targets of 200 and 500 ns.** With one gateway, which sends next to nothing, the five writers still used 1.1 cores in one such run.
That is consensus with its heartbeats of 10 ms, and the benchmark's own changes and deletes. Spread over the customer's peak it is 560 ns a point.

## Two heirs

The question was asked again once [blocks](blocks.md) had made a fold cheaper, this time with standbys chosen by the election's own ranking. Each build ran three times on 16 cores of an idle machine,
with five writers, `--realistic`, and all of feed C.

| | All writers' CPU, ns a point | 15 crashes, ms late: median (range) |
|---|---|---|
| All four followers fold | 2,002; 2,160; 2,469 | 624 (479 to 859) |
| The two that rank first | **1,693; 1,695; 1,709** | **581** (417 to 719) |

So a standby costs at least 150 ns a point, of which the sums are a third. The guess had been 70, and that two fewer would not be worth a cold successor. Two were chosen, and three for seven writers, which answers the first objection above: any minority leaves one.
One heir was not run, since the loss of a zone may take it with the leader.

The second objection was that an election picks another writer. In 21 crashes and freezes at 1,500 changes a second on a busy machine, the winner had ranked first each time. But twice it had done so for under a second, and was no heir yet.
The likely cause is that a restarted writer ranks last for 10 s, and then first again. It now counts as an heir while it is young, and 16 of 16 further winners were heirs.

The measured build kept an heir for 10 s after it had ranked high. The product keeps it for five minutes, so that ranks which flap under overload end with every writer folding, and not with each reading the hour again and again.

**What it costs.** A writer that is no heir still wins if both lack the last entries, or if an operator names it. Its first window is then seconds late, as in the first table. That was not seen, but nor were 10,000 changes a second tried.
