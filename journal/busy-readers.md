# A reader past its capacity

## The problem

Eight readers of two cores should answer 3,000 queries a second, two thirds of them alerts, with a p99 of 0.5 s. [They collapsed](few-series.md#alerts), and nobody had traced why.

## What the profiles showed

One reader ran beside the full feed, on four cores of a crowded machine. With one writer a query took 3.3 ms, and with three it took 5.2. So the cost follows the number of flushes, of which the last minute has hundreds.

| Find | How it was known |
|---|---|
| An alert listed each flush, found its footer and searched its directory, mostly in vain. | Those were about a third of the profile. |
| A query that had been delayed read a later state, whose newest files its range cut. It then counted seconds of the whole fleet by itself, and delayed the next. | By reading the code. A test shows the recount, but its part in the collapse was not measured. |
| The 257th query was refused at once. Nearly every query needs the newest flush, so one slow request can fill the places of an idle node. | A test with a bucket that takes a second. |
| A cold day by site takes a core for each of thousands of row groups, each time behind 256 short queries. Its viewers hold their places meanwhile. | That panel's p99 was still 22 s in the second 20 s of a run. In a test, a scan of 50 files waited for all others 51 times. |
| A node with a limit on its cores uses 85% of them, to spare consensus. | The readers were busy for 1.7 cores. |
| The benchmark's checks ran on the readers' cores, at a higher priority. | By reading it. They took 0.8 of a core at 180 queries a second. |

A wrong guess was that the order of queries mattered. What matters is that a scan's turns and short turns do not share one queue.

## The options

| Option | Verdict |
|---|---|
| **A Bloom filter of each flush's tags, asked during the listing** | Built. With the other changes of its commit, the mix at 180 a second went from 0.96 of a core to 0.71. An alert then took 1.4 ms. |
| Carry each rule's result forward | Not built. Behind a balancer a rule returns to a reader once a minute, and its raw ends, which are most of its cost, have both moved by then. |
| Answer each alert from one shared result, grouped by turbine | Not built. Each shape of rule would count the whole fleet, at about a sixteenth of a core. Fifty kinds of rule would fill a reader. |
| Share a listing among the queries of one index | Not built. It would gain a tenth in the benchmark, where little else changes, and nothing at 10,000 changes a second. It needs a version for each table. |
| **Take the state on arrival, and read a cut flush from a shared timeline** | Built. |
| **A line for the 256 places, which refuses on arrival once its first has waited 2 s** | Built. Under lasting overload the answers are then 2 s late or more. At four times the capacity, a sixth of the refusals come only after 5 s. To refuse by a forecast of the wait would fail queries just after each stall. |
| **A queue of their own for scans** | Built. |
| Reuse the rows and the text of answers | [Tried](reused-rows.patch), since they are a quarter of all allocation. In six pairs of runs a turbine's week took 1.7 to 2.0 ms without it and 1.4 to 2.1 with it, and latest values 12 to 17 and 10 to 16. No gain was shown, and rows that are reused can be read too late. |

## At full size

```sh
keelson bench dashboard-mix --realistic --small-readers --readers 8 --compactors 3 --files 0 --settle 10s --queries 1000 --alerts 2000
```

These are single runs on 32 cores that ran nothing else. In both, the readers had their cores to themselves. No answer was wrong. Each stretch has 60,000 queries.

| Failed; p99 in s | All cold | Calm | Being replaced | Failover |
|---|---|---|---|---|
| Before | 33,100; 7.4 | 25,638; 4.1 | 31,896; 5.3 | 15,029; 5.2 |
| With the filter, the timeline and the line | 13,231; 12.4 | 12,593; 9.2 | 12,383; 5.3 | 5,377; 4.5 |

A query made 0.1 to 0.6 requests. **The target is missed.** The readers answered about 2,350 a second, and 2,730 in the last stretch, where they had answered 1,350 to 2,250. The p99 rose in part because a refusal had counted as a quick answer.

The queue for scans came after that run, and **its gain at full size is not known**. The one run with it fell on a host that withheld 1,357 s of processor time. Writes took up to 77 s there, and 69 to 76% of the queries failed.

One reader was offered its share of 375 a second before and after all of these changes. That is an easier case, with one writer, three hours of history, no TLS and a bucket that always takes 40 ms. The machine was far more crowded in the second run.

| Failed of 7,500; p99 in s | Cold | Calm | Being replaced |
|---|---|---|---|
| Before | 196; 1.2 | 0; 0.18 | 0; 0.66 |
| After | 0; 1.7 | 0; 0.22 | 0; 0.18 |

## What bounds it

A reader has 1.7 cores for 375 queries, which is 4.5 ms for each, and took about 5 in the last stretch. A profile at 210 queries a second, with a day of history of one field, is flat:

| Part | Of the profile |
|---|---|
| Alerts, at 1.6 ms each | 24% |
| A turbine's day, at 4.1 ms | 17% |
| The three panels of the whole fleet. Two fifths of that is to count each new flush two or three times for each, whatever the rate. | 41% |
| The collector, and HTTP outside the handler | 17% |

Even with cores to spare, those three panels had a p99 of about 1 s on the crowded machine. Each needs all of the newest files, from a bucket whose p99 is 0.3 s.
To answer from the newest state whose files are at hand would take the bucket out of that wait, for some tenths of a second of staleness. That was not built.

## Statements that nothing was tuned to

Twenty-seven more were asked of a new reader and of InfluxDB 1.6, and six of VictoriaMetrics 1.79. They have 14 million rows of 14,000 turbines or 2 million events, with no rollup. The figures are milliseconds of processor time, from one run each.
They are of the first asking, on a reader that the earlier statements had warmed in part. Only JSON was timed, and only the sizes of the answers were compared.

| Statement | Before | Now | InfluxDB | VictoriaMetrics |
|---|---|---|---|---|
| The week's mean by turbine | 5,300 | 1,120 | 5,790 | 490 |
| `count(*)` | 2,800 | 810 | 9,140 | 920 |
| A mean of the turbines that match `/^t77/` | 410 | | 40 | Under 10 |
| One site's turbines, by `SHOW TAG VALUES` | 450, then under 10 | | Under 10 | 10 |
| One site's first and last values | 160 | | 10 | |
| Each turbine's latest row | 390 | | 1,850 | 940 |
| The ten latest rows | 90 | | 1,540 | |
| `mode` by site | 1,150 | | 6,980 | |

The worst gap was that of the first two. A parallel load had left merged files whose times interleave, and a tally of 3 MiB cannot remember where each has rows, so it read them again and again. Such a slice now gets up to 48 MiB.
The next is a pattern that lists no values. It decodes the tags of every file, where the peers ask an index. It could be turned into a list by the index of series, and is not.
