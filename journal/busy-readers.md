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
The next is a pattern that lists no values. It decodes the tags of every file, where the peers ask an index. It could be turned into a list by the index of series, and is not. [It has since been made quicker](#a-second-round).

## A second round

With the queue for scans, a3fa09d8 had failed 39, 26, 26 and 32% of the four stretches, with a p99 of 8.8, 6.7, 5.1 and 4.5 s. That queue was suspected, and was not tested alone.

One reader was profiled on a crowded machine, with a day of history and three writers that made 25 flushes a second. Two cores could not carry the rest of that cluster, so the feed had one field, and most profiles are of a state that was held still.
Times there varied by a factor of two from one minute to the next. So the gains below are shares of a profile, and only their sum was measured at full size.

**The reader waits for memory.** One probe of a Bloom filter took 400 ns, which is a miss of the processor's cache and of its address translation. The floor of an alert is thus set by the places that it touches.
It has 43 flushes to read, at perhaps ten misses each, and 1,100 to pass over. That is 0.2 ms if passing over is free, and 0.6 ms at one miss each.

| Find | Change | Of an alert's profile, before; after |
|---|---|---|
| A flush of one gateway lacks a fifth of the stripes, and only files with all stripes got a filter. So an alert opened 260 files for 43. | Every raw file gets one. So does each directory, whose group's bounds are then left unread. | The look at row groups: 8%; 2%. Copying files: 5%; 2% |
| The listing copied each file before it asked the filter. | It asks a screen first. | Not measured alone |
| The cache hashed an object's key, and moved each entry that it found. | It goes by ids, and leaves the front quarter alone. | 9.5%; 4%, with the first row |
| Each filter lay in a place of its own. | Those of one second lie together. | 11% before. It is 3% of the whole mix now, and was not measured alone. |
| A panel of the fleet listed twice from 1,025 files on, and began a goroutine for each cached result. | It does neither. | The second listing was 10% of 15 minutes by site. |
| A reader kept 15% of its quota for consensus, in which it has no part. | It keeps 5%. | Busy cores: 1.7; 1.8 |
| Under overload the line stayed 2 s long. | Once a line has stood for 2 s, only 128 queries are let in. | At a tenth over capacity the median was 0.34 s, and p99 2.3 s. |

That p99 probably came from ending the shedding after one second with no refusal, so that the line grew again. It now ends after five. The run with that also had a quieter host, so its p99 of 0.72 s does not show the gain.

| Option that lost | Why |
|---|---|
| Carry each rule's result forward | Still not built. A rule meets the same reader once in 56 s on average, and its raw ends have both moved by then. The whole minutes between them are 5% of its cost. |
| Keep each turbine's result of the rollup | Not built. About half of the queries would find one, but it would push 260 MB a minute through the cache. |
| Share a listing among the queries of one index | Not built. The index moved 74 times a second, so two to six queries would share one, and each would still ask every filter. |
| Skip the pages of a picked series that a range leaves out | [Tried](unwanted-pages.patch). The export of a day took 1.29 s of processor time with it and 1.22 without, in one run each. |
| Huge pages for the heap | Tried from outside, on one running reader: the mix went from 6.5 ms a query to between 4.6 and 5.9, while its cache was also still warming. Go has no way to ask for them, and they would hold memory that the budget does not count. |

What is left is flat. In the mix, listings take 9%, the reads of a few series 17%, the writing of answers 7%, and allocation with its collection 15%. About a quarter is spent on each new flush, whatever the rate of queries.

### Conditions and patterns

A week in hourly files has runs of six rows, and each run's test was set up by itself. A row group that has only numbers is now tested at once. A pattern on one tag is tested once for each value of a row group, where it was computed as an expression for each run.

| Seconds of processor time, three runs each in turn on an idle machine | a3fa09d8 | Now |
|---|---|---|
| The week with a condition | 2.95 to 3.36 | 1.52 to 1.55 |
| The week's mean of `/^t77/` | 1.24 to 1.41 | 0.46 to 0.52 |

That pattern is still far from the 40 ms that InfluxDB took on other files, since the tags of every file are fetched and decoded. Turning it into a list would need the index of series, which a new reader builds by the same reading.

### Every target

| Row | Target | Measured | What bounds it | What was tried |
|---|---|---|---|---|
| p99 in a new reader's first 20 s | 0.4 s | **0.85 s** at 1,800 queries a second; **2.4 s** at 3,000 | Not traced. Warming fetches chunks and builds directories, but decodes no pages, and the reader has little time to spare. | [Warming](warm-readers.md) |
| 3,000 a second while readers are replaced | p99 0.5 s; none failed; under one request | **2.2 s; 6.7%**; 0.23 | A query takes 4.3 ms in calm, of the 5.1 that there are. | All of the above |
| A turbine's day, a second for a core | 700 | **59 to 100** while the cache fills. It was 560 with all at hand, which was not measured again. | Requests, and then misses of the processor's cache | The filters of directories, and [all before](few-series.md) |
| A day by site, cold | 500 requests; 1 s | **1,957; 2.5 s** | Requests take a quarter, decoding and adding a sixth each, and footers 7%. | Only a profile |
| One site's day, warm | 40 ms; no request | 5.6 ms; none | | |
| A week with a condition | 1.2 s; 256 MiB | 0.85 s; **376 MiB** | The cache keeps the 96 MB that were read. A reader of 256 MiB peaks at 169, and takes 1.3 to 1.7 s. | Whole row groups |
| A turbine's raw day as JSON; as Parquet | 1.5; 0.5 s; 256 MiB | 1.17; **0.62 s**; 248 MiB | A part is read and then encoded, so the second core is mostly idle. Copying is a quarter. | Skipping pages |

The cold figures are far worse than [those for ranges of whole hours](few-series.md#one-field-of-all-series), where a day by site took 356 requests and 1.2 s, and a turbine 14 requests. This round did not cause that.
With two hours of history in about 20 files of the rollup, a cold turbine took 581 requests on a3fa09d8 and 588 now. So few files cannot explain that. The likely cause is the raw start of the range, in the files that the backfill left. It was not traced, and is the next thing to look at.

### In new seeds

The comparisons with InfluxDB and the model ran with other seeds, in all formats. They found no wrong value, and these differences, in code that this round did not change.

- With steps of 3 hours across a change of the clocks, two statements had other empty rows than InfluxDB's. One is `time >= 1743295810776ms AND time < 1743301845104ms GROUP BY time(180m) tz('Europe/Helsinki')`, whose first step begins at local midnight here, and an hour later there.
  Worked out from the zones' rules, Keelson is right in both. Its step at midnight is on the grid of 3 hours, and InfluxDB's is not. In the other, from 01:19 to 12:06 in Santiago, InfluxDB has four of the five steps.
- A subquery with `sqrt($text) + $pattern % v` is refused as "cannot be evaluated: unreachable", which is a recovered panic. InfluxQL's library has that text for an expression that it does not expect.
