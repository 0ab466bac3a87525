# Folding merged files

## The problem

Five writers took 2,077 to 2,318 ns a point on feed C, against a target of 1,200 for all nodes. An earlier run with [two heirs](standbys.md#two-heirs) had taken 1,700.

## Five writers were folding

A profile showed the same time in the tally on all five. A cluster's voters join one by one, a writer among three or fewer is always an heir, and an heir stays one for five minutes.
So in its first five minutes, which is all that a benchmark sees, every writer summed every point. Such a writer now stays an heir for 3 s. A cluster that has run for longer gains nothing by this.

## A flush is the worst thing to sum

A flush has one point of each of its series. So each point needs a look-up, and misses the cache for its sums. A merged file has ten points of each series in a row, and comes a few seconds later anyway.
A fold only has to be current when its window is due. So until 14 s before that it leaves flushes unread, and reads the merge that replaces them. Two thirds of a minute are then summed from merges.

Two clusters of five writers ran side by side on four cores of a busy machine, each with 420,000 points a second of feed C, and three writers folding. This is one run, and a profile of 60 s.

| All writers, ns a point | Flushes | Merges where there is time |
|---|---|---|
| Sums | 288 | **125** |
| Reads from the bucket | 254 | **192** |
| Decoding | 138 | 138 |
| All, of which consensus and the scheduler take 1,050 at this low rate | 2,340 | **2,086** |

The first version gained nothing. It told a merge's outputs by their stripes, and a flush names its stripes too. It now goes by the log's events.

**What it costs.** The last 14 s must sum up to 20 s of flushes on top of their own. Without a compactor, a fold waits 20 s once, and then reads as it used to. Windows of under 14 s gain nothing. [The catch-up was later spread out](rollup-targets.md#a-burst-before-each-minute).

## Beside VictoriaMetrics

These are single runs, one after the other, on the same four cores of a busy machine, which the load and the bucket shared. Keelson had five writers, TLS, a bucket of 40 ms and a minute's rollup, and 1.96 million points a second.
Its figures include the first merge and its check, and no later one. VictoriaMetrics 1.79.5 had one copy, no TLS and no rollup. On C it got 840,000 points and series a second, since it needs six cores for all of them.

| ns a point | C | A |
|---|---|---|
| Writers; the compactor; a reader | 1,260; 161; 18 | 905; 120; 14 |
| **All nodes** | **1,439** | **1,039** |
| The target | 1,200 | 560 |
| VictoriaMetrics | 3,025 | 1,189 |
| Keelson's share of that | 0.48 | 0.87 |

| The writers' profile, ns a point | C | A |
|---|---|---|
| Receive and parse | 176 | 57 |
| Sort and encode a flush | 106 | 50 |
| Requests to the bucket | 148 | 138 |
| Sums and outputs | 250 | 56 |
| Decoding, for folds and checks; the checks' digest | 132; 40 | 65; 11 |
| Consensus and the scheduler | 236 | 304 |
| The collector, and the rest | 78 | 76 |

**Both targets are missed.** On C, crowded cores made the ranks flap, so four writers folded, and they still read many flushes. With three, the sums, the decoding and the reads would take about 100 ns less.
On A the points are a third of the cost. Consensus, the scheduler and the requests follow the number of flushes, and take 440 ns by themselves. Only fewer flushes would reach 560, and those make a write wait longer.

## Resident memory

The target is 500 bytes a series in two tiers. These are the peaks of a writer that folds, at 1.96 million series in **one** tier. The first row is from the run above, and the others had three writers.

| | MiB | Bytes a series |
|---|---|---|
| With no limit | 1,380 to 1,684 | 740 to 900 |
| With `GOGC=20` | 933 to 1,201 | 500 to 640 |
| With `--memory 1GiB` | 843 to 981 | 450 to 525 |

A writer that did not fold peaked at 943 MiB. So with no limit, most of the memory is the garbage that a busy node is allowed, so that the collector seldom holds up consensus. A limit takes that away, and the cluster still kept up, with a window of 758 ms for 459.
A second tier adds 150 bytes a series, so the target is missed in any case. The default was left, since a machine with memory to spare gains nothing by using less.
