# A day of dashboards

## The problem

[The planner](query-planner.md) had been timed only on an hour of unmerged files, with ranges that began on a minute. So the benchmark was first made to hold a day, to ask as Grafana does, and to mix
200 queries a second with peak ingest. Its first run (a4f1ce53, with merges hastened) missed every target:

- The fleet's day by site took 4.5 s and 6,010 requests, and a turbine's day 148 requests and 8.6 MiB. The latest values took 293 ms.
- In the mix, 11,303 of 12,000 queries failed. Each slice reserved up to 36 MiB before it read anything, and one query could hold a quarter of the memory. An answer that had to grow was then refused.

[The page of figures](figures.md#dashboards) has the final figures. Those below are from single runs on a busy machine, where runs differ by up to a factor of two.

## The layout

A request costs a reader about half a millisecond of processor time, so their number bounds both the bill and the speed. A turbine's day costs requests for each of its files, and the fleet's day for each row group.

| Option | Verdict |
|---|---|
| Merge each rollup file once it is 10 minutes old, as before | A slot is merged piecemeal, and the newest 10 to 20 minutes lie in a file each. |
| **Merge a slot once, 2 minutes after it ends, and add a slot of 4 hours** | In a simulated day, without the longer waits below, a turbine lay in 13 files on average, and 23 at most. Data that is 2 to 10 minutes late now rewrites merged files. That cost was not measured. |
| The slot of 4 hours for raw files too | Built first. A test showed that a backfill's files then outlive a short retention. |
| Large row groups with Parquet's page index | Not built. The fleet's day would take half the requests, but a turbine would take one for each column. |
| **Row groups of a million cells, with all times and tags next to the footer** | A file costs a turbine two requests. DuckDB reads such files. |

At first every slot waited 2 minutes. An hour was then merged while its last 10 minutes were still under way, which made 3.4 rewrites of each byte. Each wider slot now waits 2 minutes longer, which makes under 3.
A backfill of 9 hours left 679 files, since a small file beside a large one was never merged. Rollups now join those.

A log of one query's requests showed that a late minute cost six. Only a fold had striped its parts, and each part had a second row group of 7% of its cells. Doubling all row groups fixed that, but
raised the bytes of a turbine in unstriped files from 6 to 10 MB. So only striped parts have the larger groups.

## The raw end of a range

The guess had been that rollups would dominate. At peak ingest the open minute does: a second of it costs a panel by site 5 ms, and a new flush voids the last slice twenty times a second.

| Option | Verdict |
|---|---|
| Narrower slices | Built. Flushes overlap by over a second, so the last slice still cost 26 ms. |
| A running tally for each panel | Not built. Queries would wait for each other's requests, and one with an older snapshot could not use it. |
| **A cached result for each file, joined if no series overlaps in two** | 3.5 ms. It needs no lock, and a retried post only sends its slice back to the tally. A first read of the open minute costs more than before, by half or so. |

## What each change gained

| Change | Measure | Before | After |
|---|---|---|---|
| Joining the newest slices from their files | The raw end at peak, by site; for the latest values | 26; 60 ms | 3.5; 36 ms |
| Decoding only a series' pages | The raw end at peak, for a turbine | 11.7 ms | 4.8 ms |
| An index of each value's pages | A turbine's 8 hours | 7.3 ms | 4.4 ms |
| Skipping the evaluator, with one row for each series | The latest values | 293 ms | 46 ms |
| Skipping it for steps too, and results without pointers | By site, 15 minutes; 8 hours | 27; 39 ms | 18; 29 ms |
| Reading no minimum or maximum for a mean | By site, a day: `Query` beside InfluxQL | 377 MiB | 182 MiB |

The fourth row compares two benchmarks, and includes reading newest first and starting at a whole window. Smaller pages, shared requests and the fetching of new files whole were not measured alone.
The last of those first took any new file of up to 2 MiB, and so fetched 113 MB for 19 after a merge.

The path around the evaluator is held to it by 400 random statements. They caught an ignored `OFFSET`. They missed that InfluxDB shows no count for a field which a series lacks, and the test against `influxd` caught that.

## What stops the targets

**A range that begins within a minute needs that minute's raw points,** and its start differs at every refresh, so no result can be kept. The benchmark's history has one point a minute from each turbine.
Even so, the two cut ends are most of the 35 ms that a panel of 15 minutes takes, where `Query` on whole minutes takes 5. At the full rate that minute has 12 million rows, which would take about 0.3 s at the measured 25 ns each.
Dropping the cut step would differ from InfluxDB, so the manual tells users to round the start.

**A refresh that meets a new file waits for the bucket,** whose slowest of a few requests takes 100 to 200 ms. Only fetching new files before anyone asks would hide that.

**The mix is bound by the processor.** Its panels add up to about three quarters of eight cores, before any request to the bucket. In the one run at full size the readers began cold, fell behind, and had not caught up when the run was cut off.
