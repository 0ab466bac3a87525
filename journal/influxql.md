# Serving InfluxQL

The builder that is described here has since been [replaced](influxql-levels.md).

## The problem

Readers exist to serve dashboards, and no dashboard could connect. Of 662 panels in 59 public Grafana dashboards, the `Query` call could compute 6.5%.
No small subset would do: 90% of the panels needed patterns, arithmetic, `last`, rates, time zones, subqueries, raw points and `integral`. So the language had to come from a library.

## Which evaluator

| Option | What it takes | Verdict |
|---|---|---|
| InfluxDB 1.13.2 | One file of its `query` package imports Flux, which needs cgo and a Rust library. A prototype replaced that module with 40 lines of empty types. | A `replace` line rules out `go install` of a version, and the stand-in would be ours to keep up. |
| 1.9.7 | It builds with the real Flux, and adds 20 modules. | It broke `go mod tidy`. |
| **1.8.10** | Its `query` package imports no Flux. It adds five modules. | Chosen. |

The difference between 1.8.10 and 1.13.2 was read, but for the executor, which we do not use. The newer one adds `count_hll`, mends three panics, and fixes the end of a step that has both an offset
and a time zone where the clocks change. Keelson [cuts those steps itself](time-zones.md). The price is code which gets no more fixes.

## Building each statement twice

The evaluator asks its store for one iterator for each column, from goroutines of its own. In the prototype each of those read the files, so `min`, `mean` and `max` took 0.83 s where one took 0.4 s.
Now the statement is first built over a store that only notes what is asked. The reads are joined and run, and the statement is built again over their results.

That gave three more things. No core is held while the bucket is slow. Too many steps are refused before anything is read. And a field gets the type of the values that were found, so one stray float that was
since deleted does not round a counter for ever.

Two reads needed more than the planner gives. A lone `max` shows its point's time, which no summary has, so a search narrows it down with further aggregates. Its first form went by fixed widths, from a day to a nanosecond.
A tester showed that 14,000 turbines then need thousands of aggregates, or pass the limit on rows. The widths now follow the counts of groups and points.
A `LIMIT` on raw rows reads slices of time that grow fourfold from the end at which the rows begin.

## Where names come from

The prototype read the latest 16 footers, and so missed any field that only older files have.

| Option | For | Against |
|---|---|---|
| Every footer in the range | Exact, and no new state | A panel of a month opens each raw file that its rollup was meant to spare it. |
| A hash of its names in each file's `meta`, and one read for each distinct hash | No new rule in the log | 8 bytes more for each file of the catalog, and every query walks its listing. For series it gains little, since real fleets have other turbines offline each day. |
| **Each table's columns in the replicated state** | No read at all, and types outlive the raw rows | It must know what it does not know. |

Only the first and the last were built. A flush names the columns that the schema lacks, and refers to the rest by their length and hash, so it adds 12 bytes or so and the table's name to the log. A first design
referred to the schema by the index at which it began. That breaks in a restore that undoes a change on which a later one relied. With the hash, such rows are merely undescribed.
The schema keeps one span that covers all undescribed rows, and there the footers of the widest rollups are read.

A wildcard first read only those near its time range, and a tester found that `SELECT *` then lacked columns of an upgraded table. Reading all of them is exact, but each of 60 readers would pay for it after each start.
So the leader also reads them once, and commits what it found with the index at which it looked. The schema ignores that if it has noted undescribed rows since. A restore or an undo may bring back rows that the survey did not see, so it has the table surveyed again.
A maintenance job was the other option. It would have needed a kind, a plan and a result in the log, for work on which no answer depends.

Series are not replicated. They would put erased names into checkpoints, and staying exact under deletes by time would need each series' times in the log. A node reads the tags of each file of the widest rollup once, and keeps a bit for each
series. Deletes are applied to those bits afterwards, so none makes the cache stale. [A digest](series-digest.md) spares it most of those files.

## Speed

These are single runs of `go test ./engine/influx -run xx -bench .` on three cores of a busy machine, with 14,000 turbines and all nodes in one process. Runs differed by a factor of two.

| | |
|---|---|
| `SHOW TAG VALUES` over three years of daily points, in 159 files behind 40 ms | 0.66 s and 243 requests at first, and then 36 ms |
| The latest value of every turbine | 0.16 s, where the aim is 0.05 s |

About a third of the second is the evaluator and the JSON. The evaluator wants a map of tags for each series, and builds another map and a reducer for each value that it is handed, though the planner has already reduced them.
Meeting the aim took [a path around it](dashboard-speed.md) for plain aggregates.

## What the tests found

- 1,600 random statements over four random histories differed from InfluxDB 1.6.7 in one way at their first run: `SLIMIT` counts the groups that lack a tag in another order than it shows them.
- With all turbines reporting at the same instants, 18 of 1,200 differed, all in which of several tied points a selector picks. InfluxDB differs from itself in the same ways. The first guess was that its threads decide all of them, but they decide only the tags beside a selector. A lone `first` or `last` goes by the order of a heap, which any other series changes. Where it has one answer, as with `GROUP BY time`, a test holds Keelson to that.
- Three planted bugs were caught: a planner that ignores which windows are whole, one that never refuses, and a series index that ignores the times of deletes.
- Testers, who were models, found three wrong types. A `mean` made every other function of an integer field a float. Floats among an old rollup's integers were cut, since the inferred kinds were trusted over the row's own count. And an old rollup's booleans
  read as integers though the raw files could tell.
- Random statements that heed no type found one that ended the process, and one that spun for ever: with an offset and no start, the evaluator fills steps from the year 1677. A panic on the evaluator's goroutines cannot be recovered.
- Reading the evaluator's type assertions then showed two more ways to panic, which the random statements had not reached: a wildcard in a second argument, and `DISTINCT` in a subquery. With all four closed, 100,000 further statements found none.

## Two answers that were only documented

**`SLIMIT` had been compared with InfluxDB only over all time and in rising order.** With ranges, it differed in three ways. It left out silent series, and it paged from the other end under `ORDER BY time DESC`.
It also counted the inner groups of a subquery or of `top`, so that a page of one site summed one turbine.
Paging the series of the finished answer would never leave a page short. But it would read all series for each page, and pages would shift as series fall silent. So Keelson counts as InfluxDB does, by weeks.

**Steps with an offset and no start were filled from 1677,** because the evaluator subtracts the offset from the earliest instant. Giving the statement the first point as its start would have filled all series from there,
where a step with no offset begins each at its own. The [stand-in time zone](time-zones.md) already takes offsets away, so it now does that here too. Reading the same code showed that a rate overflows likewise, and then drops a subquery's own start. What no stand-in can mend is refused.
