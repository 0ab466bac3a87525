# The targets of rollups, row by row

## The problem

The main job has a dozen targets, and their figures lay in a dozen entries, from as many builds. This entry has each in one place, with its profile, its bound and the designs that were tried. A figure in bold misses its target.
The figures are of a3fa09d8 unless they say otherwise. Those with a star are of c8b3ab21 or earlier.

| Row | Target | b27aac5c | Measured | Profile | What bounds it | Designs tried |
|---|---|---|---|---|---|---|
| Due until whole through a crash, ms: medians of three runs; the worst of 12 | 450 | 743–890; 1,061 | **494–600; 664** | [Its steps](shorter-takeover.md#on-real-processes) | An election, three calls to the bucket and two commits in series, of which two wait for the slowest of twelve | [Drafts and early seals](encoding-ahead.md); [a candidate's seals, the job beside the old one, copies of slow parts](shorter-takeover.md#what-each-gains); [four that lost](shorter-takeover.md#what-was-tried-and-gained-nothing) |
| Through a freeze; a handover | 450 | 984–1,170; 529–927 | **503–617; 447–738** * | The same | The same, and the wait for a silent leader | The same |
| 7 million series: first tier; second, s | 0.8; 1.0 | 1.6; 3.5 | **1.2–1.5; 2.0–2.5** * | [Stages](shorter-takeover.md#the-second-tier-at-seven-million-series); [the writers](where-the-time-goes.md#seven-million-on-one-machine) | One machine encodes, decodes and encodes again: 6.6 s of processor time, a third of it Snappy | [Handing the minute up](encoding-ahead.md#the-design); [both jobs side by side](shorter-takeover.md#what-was-built); [a quicker Snappy](seven-million-series.md#what-failed-and-wrong-guesses) |
| 20 million series, through a crash: first tier; second, s | 2; 2 | Not run | 1.5; **3.4** | [Below](#twenty-million-series) | As at 7 million | Those of 7 million. None was run by itself at this size. |
| All nodes' ns a point, C | 1,200 | 2,500 | **1,641–1,977** | [Below](#where-a-points-time-goes) | Three folds and a check each fetch and decode the point, and consensus has a fixed cost. | [Blocks](blocks.md); [two heirs](standbys.md#two-heirs); [folding merges](folding-merged-files.md); [transposition, and one merge a minute](merge-speed.md) |
| The same on A | 560 | 1,100–1,400 | **1,057–1,138** | [Below](#where-a-points-time-goes) | Five writers that do nothing take about 430. | [Four, below](#four-designs-for-feed-a) |
| A write through crashes: median; p99, ms | 150; 400 | 260–264; 695–818 | **221–227; 480–508** | [Its phases](short-writes.md#segments-that-overlap) | Two writes to the bucket and two commits in series take 146 with no pause. | [Even pauses, early copies, a second offer, a shorter pause](short-writes.md) |
| Resident bytes a series, with no limit | 500 in two tiers | 1,100 | **800–845** in one | [Below](#memory) | The garbage that a node with no limit allows itself. The sums take about 240 in two tiers. | [Blocks](blocks.md#what-it-gains); [a shared index](tally-size.md); [`GOGC=20`, and a limit](folding-merged-files.md#resident-memory) |
| The advised limit at 7 million series, GiB | 6 | 21 | **21**: no lower limit was tried at that size | The same | Folds get only a part of a limit. | The same |
| A minute's backlog of C on two cores, s | 6 | 10.9–11.8 | 5.9, **6.3 and 6.6** | [The tally's](blocks.md#not-built-blocks-from-the-runs-in-parquets-pages) | Summing 118 million points, half of it waiting for memory, on cores that also ingest | [Blocks, and a ledger of hulls or of exact patches](blocks.md); [gaps](gaps.md) |
| 200 small tables: the median write, ms | 300 | 340–353 | 158–163 | | | [Three kinds of write](short-writes.md#the-pause) |
| Their writes to the bucket a second | No more | 235–248 | **272–278** | [By design](short-writes.md#what-each-step-gains) | Each write is a file, which makes 200. The rise is as large as that of [the archive's second offer](short-writes.md#segments-that-overlap). | One segment at a time, 239–242 * and 200 ms; copies of segments, 246–249 * and 190 ms |
| Five idle writers, cores | 0.2 | 0.95–1.00 | **0.82–0.89** | [Wake-ups](requests-and-idling.md#an-idle-writer) | The ticks and heartbeats on which the save gap rests | [One thread, slower pulses, slower ticks](requests-and-idling.md#an-idle-writer) |
| Thousands of changes a second | 150, and twice etcd's | 83–89, beside this build's 89–106 | **117–133**, beside etcd's 91–100 | [The leader](requests-and-idling.md#applying-beside-the-loop-and-ids-in-bulk) | One thread applies, at 5 µs a change, and all processes share eight cores. | [One survey, applying beside the loop, ids in bulk](requests-and-idling.md) |
| The save gap through a crash under load, ms: medians; the worst of 12 | No worse | 63–87; 188 | 70–71; 139 | [Its floor](gap.md#the-roofline) | | |

The size of the tally and the cost of the deviation are in [an entry of their own](tally-size.md).

## The runs

The two builds ran in turn, three times each, on a machine of 32 virtual cores. Several benchmarks ran side by side, each on cores of its own: the crashes on 15, the backlog on 9, and the others on 8. No answer was wrong.
[The manual](../docs/performance.md#rollups-at-peak) has the commands. The changes a second beside etcd 3.7.4 were taken later, with the rest of the machine idle.

- **The save gap had seemed to be worse,** at 125 to 183 ms for 63 to 181. Those were three single trials at 20 changes a second, where the gap includes the wait for the next change to be sent. At 300 a second the two builds are level. A freeze was not run again.
- **Idle writers had taken 0.47 cores** on four crowded cores. With eight free ones they take nearly twice that, probably since threads spin for longer. Only the higher figure says what a real machine shows. It was taken in a cluster's first 11 s.

## Where a point's time goes

Five writers, a compactor and a reader took 1.96 million points a second over TLS, with a bucket of 40 ms and a minute's rollup. Each figure covers a whole minute, with the first merge and its check but no later one.
The totals in the table above are of six runs of A on four cores, and three of C on ten. The highest of each is from a run whose host withheld a sixth of the cores.
The profiles below are from four crowded cores, on which C fell behind and saved under three quarters of its points. So its column is too low, and shows only the shares.

| Profile, ns a point offered | A: writers | Compactor | C: writers | Compactor |
|---|---|---|---|---|
| Consensus, the log and feeds | 298 | 7 | 177 | 4 |
| Go's scheduler | 90 | 4 | 46 | 3 |
| Requests to the bucket | 148 | 24 | 174 | 18 |
| Receive and parse | 77 | | 187 | |
| Sort and encode | 67 | 58 | 109 | 97 |
| Decode | 63 | 15 | 137 | 23 |
| Sums and outputs | 59 | | 371 | |
| The checks' digest | 14 | | 39 | |
| The collector, and the rest | 98 | 21 | 100 | 10 |
| All | 912 | 129 | 1,340 | 155 |

A's profile is flat. Of consensus, the loop takes 106 ns, sending 50, writing the log 41 and receiving 30. TLS handshakes with the bucket take 29. Parsing is 60, so no parser could save more than a twentieth.

### Four designs for feed A

Each ran three times, beside the unchanged build on other cores. [A patch](cheaper-flushes.patch) has the first three.

| Design | All nodes, ns a point | Beside the unchanged build | Verdict |
|---|---|---|---|
| An upload that has lost to its copy still gets its answer, so its connection is kept. | 1,137; 1,054; 1,081 | 0; 0; 0% | In a profile it halved the handshakes, and the totals did not show it. |
| A commit is announced with the next append or heartbeat, and not by itself. | 1,171; 1,022; 1,055 | +3; −3; −2% | Too little, for up to 10 ms more until a follower applies a change. |
| A pause of 200 ms between flushes, for 100 | 1,000; 923; 943 | −12; −13; −13% | It halves the uploads, and adds 50 ms on average to a write that already misses its target. |
| A build that is optimized by that profile | 1,070; 1,129; 1,041 | +1; +5; −3% | No gain. The time is in system calls and wake-ups. |
| All four | 899; 931; 953 | −15; −13; −11% | |

**None was kept, and 560 is out of reach with five writers.** Idle writers take 0.85 cores, which is 430 ns at this rate, and the work on the points themselves takes 350. The wrong guess had been that fewer flushes would reach it.
Five of these 24 clusters had an election that nobody had asked for, with and without the changes. The reasons were not kept. All but one had five writers on four cores.

### Beside VictoriaMetrics

Version 1.79.5 had one copy, no TLS and no rollup. It ran in turn with a6155e81 on the same four cores of a crowded machine, which the load and the bucket shared.

| ns a point | Keelson, all nodes | VictoriaMetrics | Keelson's share |
|---|---|---|---|
| A, 1.96 million points a second | 1,265; 1,477; 1,310 | 1,582; 1,741; 1,327 | **0.80; 0.85; 0.99** |
| C, 0.7 million | 3,383; 3,689 | 4,597; 4,349 | **0.74; 0.85** |

The target is a half. Both fell behind at times in A's second pair, and VictoriaMetrics did on C. At a third of the rate Keelson's fixed cost weighs three times as much: [with all of C](folding-merged-files.md#beside-victoriametrics) its share was 0.48.

## Memory

In the three runs of C, the largest writer peaked at 1,491 to 1,577 MiB. In the heap profiles of three folding writers, 310 to 450 MB were live.
Of that the sums took 165 MB, the index about 60 and the latest times 14, which is 120 bytes a series. A second tier adds 117. The rest were requests and files on their way, so over two thirds of the peak is garbage.

## Twenty million series

This is one run of five writers on 32 cores, with no limit on memory. Each series had a point every 10 s, and the tiers were of 20 and 40 s. Every window was right.

| Due until whole, s | First tier | Second tier |
|---|---|---|
| In calm | 0.67; 1.06; 1.28; 0.75 | **2.56** |
| The leader is killed 0.3 s before | 1.50 | **3.41** |

The largest writer peaked at 24 GiB, and one that did not fold at 1.0.
In one run of `BenchmarkFold/C -fold-gateways 1430` on a crowded machine, encoding the first tier took 7.6 s of processor time, adding it to the second 6.1, and encoding that 8.3. A third of it was Snappy, and a tenth waiting for the sums' memory.
Each tier was about 600 MB. So the second tier follows the first by 14 s of computing on one machine, and by its upload.

## A burst before each minute

The runs above were the first in a while with windows of a minute and a write's p99 for each 10 s. In nearly every one on four shared cores, one stretch had a p99 of 2 s or more, where the others had 0.4.
The first guess was the shared disk. But the stretch always held the 48th second of the minute. That is when a fold [stops waiting for merges](folding-merged-files.md#a-flush-is-the-worst-thing-to-sum), and three writers each read up to 20 s of flushes at once. Windows of 10 s never waited, and those of 20 s hardly.

A fold's patience now shrinks from 20 s to nothing between 14 and 4 s before its window is due. So it catches up at three times the pace of the writes, and a merge that lands meanwhile spares it further flushes.
To bound the requests of a fold was weighed and not built: it would slow a cold successor, and leave the burst of computing as it is.

| Three writers of one core each, 1.1 million points a second of A, three runs in turn | All at once | Evenly |
|---|---|---|
| A write's p99 in those 10 s, ms | 1,148; 762; 591 | 442; 562; 420 |
| The window is whole | 139; 223; 147 | 95; 111; 146 |
| The writers' ns a point | 1,198; 1,119; 1,095 | 1,071; 1,145; 1,101 |

The even pace was not run on feed C or at 7 million series, and every other figure in this entry is from before it. A fold that is slower than about twice the writes would now finish later. The burst may explain the unasked elections above, which was not shown.
