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
| **A cached result for each file, joined if no series overlaps in two** (since replaced by [batches](#the-mix-at-peak-ingest)) | 3.5 ms. It needs no lock, and a retried post only sends its slice back to the tally. A first read of the open minute costs more than before, by half or so. |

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

## The mix at peak ingest

The first run at full size had a p99 of 15 s and refused half of the queries, but only its cold first 20 s were measured. The guess was a collapse of cold readers.
Three runs with an hour of history (a20e3d86, idle machine) showed that calm was bad too: a p99 of 1.4 to 23 s cold, 0.6 to 7.7 s calm, and 0.5 to 0.8 s through a failover.
A query took 18 to 32 ms of the 40 that a reader has for it, so a backlog took most of a minute to drain. Two of those runs reported wrong answers. An edit had made the benchmark's model count eight minutes twice, and none was reported once that was mended.

The feed does not fit a small machine. So its files were recorded once, with one field, and replayed to one reader in a single process. That gave the same cost of 24 ms a query, and showed four causes:

- A cut end decoded a merged file of 10 or 60 minutes for each query, to use a few seconds of it.
- Flushes overlap by a second, so each was decoded for two slices, and again when those stopped being the newest.
- A merge moved the edges of all later slices. Each panel then recomputed half a minute at once, which took up to 0.7 s of processor time.
- A row was hashed, copied twice and boxed on its way out.

The figures in this table are from single runs of that replay on a busy machine, in milliseconds of processor time. Each change was measured on top of those above it.

| Change | Measure | Before | After |
|---|---|---|---|
| Merging sorted results, with no copies or boxes | Latest values; a day by site; 15 minutes | 53; 58; 19 | 36; 52; 22 |
| Caching the points around a cut | The same three, with no ingest | 36; 52; 22 | 25; 16; 3.3 |
| Both of those, and batches of whole files for the open end | The mix: mean; the dearest query | 24; 666 | 17; 263 |
| One look-up for each file, and a sorted index of tag values | A turbine in the mix; with no ingest | 14; 12.2 | 12.4; 12.6 |

The batches were not measured alone. The first two rows account for about as much as the whole fall in the mean, so the batches' gain is in the bursts.
The last row gained nothing without ingest, where it had been expected to.

| Option that lost | Why |
|---|---|
| Scanning a cut end with no tally | Not built. Decoding was two thirds of the cost, and would have stayed. |
| Keeping a cut as rows of one nanosecond | Not built. It needs no new type, but a second at the full rate nearly fills the limit on rows. |
| Always caching the whole minute around a cut | Built first. A test showed that a query of an instant then fetched 40% of a large file. The window is now no wider than the range. |
| A result for each file of the whole open end | Not built. The latest values would join 270,000 rows for each query. |

Cold readers had two faults besides, each found by reading and then shown by a test. A query that waited for its turn at the bucket kept the slices that it had begun, so the query that had the turn waited 5 s for it.
And if a result was too large to keep, or its first reader hung up, every waiting viewer computed it again.

## Corrections

A kept original is never merged with its corrections. One correction spoils its whole series, and the repair sorts all points of that. Over a million points in 1,000 series, a query took 18 ms with no correction, 56 ms with 10 series corrected, and 851 ms with all (busy machine).

| Option | All series corrected | Verdict |
|---|---|---|
| Ordering the cells by their runs before the sort | 441 ms | Copying them is then most of the cost. |
| Always dividing a series into windows | 106 ms | It doubles the cost with no correction. |
| **Counting again in windows, once an eighth of the series is spoiled** | 199 ms | It costs other queries nothing. |

That is still about ten times a clean read, since the files are read six times: to count and to compare the copies, both again in windows, to count without the spoiled windows, and to repair. Only the first query pays, because its results are cached.
Getting near one read would need the corrections to be read first, and masked in the original.

## Two runs of a day

A run takes six minutes, and there was time for two. The first had an idle machine of 32 cores, and busy phases of 4 s. The second had 24 of the cores, with another benchmark on the rest, and phases of 6 s.

| Through InfluxQL | Target | `e5821551` | `d74177fe` |
|---|---|---|---|
| The rollup's files when the timing began | | 622 | 685 |
| A day by site: cold; after a new minute, ms | 3,000; 140 | 1,776; 145 | 1,886; 186 |
| 15 minutes by site, a second for a core | 50 | 238 | 266 |
| A turbine: cold requests; MiB; a second for a core | 50; 3 MB; 100 | 40; 3.3; 52 | 118; 7.5; 76 |
| Latest values, warm: ms; requests | 50 | 20; 0 | 205; 5.7 |
| The mix's p99: cold; calm; failover, ms | 500 | 7,426; 375; 346 | 6,677; 827; 355 |
| Failed queries of the mix, all while cold | 0 | 0 | 15 |

The benchmark begins once the files have been still for 33 s, but a slot's merge waits for minutes of the clock. So the layout depends on when a run starts. The second run's requests suggest that it met unmerged files and then their merge. That was not confirmed,
and neither was the cause of its slower calm stretch. Both runs answer fewer turbines a second than the 91 of an earlier one, in which a turbine lay in only 7 files. The builds were not compared on one layout.

## What stops the targets

Readers have since been [warmed](warm-readers.md), and [a directory of series](few-series.md) has replaced the index of values. This section is as it stood before those.

**A cold reader's first seconds.** A day by site needs 2,700 requests and about 2 s of both cores, and the latest values another 0.7 s. Those panels are a tenth of the mix, so the p99 of the first 20 s cannot be under 2 s.
It is several times that, since the other queries go on taking over half of the cores, and all wait in one line. Only warming a reader before it gets queries would meet 0.5 s there.

**A refresh that meets a new file waits for the bucket.** The new minute's rollup takes two requests in turn, for its footer and then its columns, and the slowest of a few takes 60 to 100 ms.
The computing is now 12 ms of it. Only fetching new files before anyone asks would hide the rest.

**A random turbine** is bound by requests while the reader's cache fills, which takes the whole of the benchmark's few seconds: 6 to 9 requests a query, at about half a millisecond each.
With every byte cached it took 12 ms in 26 files in the replay. No one cause is left: Snappy takes 14%, the tags' dictionaries 12%, checksums 8% and page headers 7%.

**A cut start at the full rate was not measured.** The benchmark's history has one point a minute from each turbine, and its feed runs for only a minute. At the full rate a cut should cost one decoding for each 10 s and panel, where it cost one for each query.
