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

**What it costs.** The last 14 s must sum up to 20 s of flushes on top of their own. Without a compactor, a fold waits 20 s once, and then reads as it used to. Windows of under 14 s gain nothing.
