# Raw points in vectors, and tables of any size

## The problem

At b27aac5c every raw point became an object of 48 bytes with a pointer, and then another of 40, before any was tested or sent.
On a reader of two cores, a week of 14,000 turbines by site with `wind > 9` took 12.8 s and 1.9 GiB. One turbine's day at 14 rows a second, with ten fields, took 6.6 s and 1.3 GiB as JSON.
The garbage collector had 35 to 45% of both profiles. No answer could pass 128 MiB, and an analyst needed the bucket's keys and `points.sql`, which had had ten bugs.

## The design

[Queries](../docs/internals/queries.md#raw-points) describes it. These were the choices.

**A condition under an aggregate gathers nothing.** A run of rows can be tested as it is read, unless another run of its series has one of its times.

| How an overwrite is noticed | The week, cold: processor time |
|---|---|
| Each series' latest time. One that goes back is gathered for the whole slice. | 4.4 s |
| The same, but only the time in doubt is gathered | 3.7 to 4.2 s |
| Twelve spans for each series, which leave out its gaps | 1.5 s |

The wrong guess was that merged files do not overlap. After a plain load with six clients, four of the seven days had files whose times interleaved, though no point was written twice.
To go by the catalog's spans would have gathered all of those days.

**Parts of time, and not of series.** Parts by groups would be exact for every function, and would keep the series together. But the commonest export is one turbine's year of ten-minute means, whose one series is already past the planner's 200,000 rows.
So parts are of time, and statements whose rows depend on each other are still read at once.

**A part's size comes from the outcome.** A footer counts rows, but not those of a selection. The first attempt takes the whole range, so a small statement runs as before, and a large one wastes at most a few parts' worth.

**A second pass, in place of held rows.** A Parquet column needs its type before the first row, and `fill` needs to know a series before its first value. Where the names' kinds do not settle that, the rows are computed twice.
That also replaced the code that held all rows of a mixed column for JSON. The model of the manual found the one bug of this pass, in 6 of 12,000 questions: with a single function, no series was noted.

**JSON is streamed too, from 16 MiB on.** The turbine's day is 122 MB of text, so holding it cannot fit in 256 MiB. Below that size, an answer still has a true status and label, and a slow client holds no points.

**A broken CSV ends within quotes.** A proxy that speaks HTTP/1.0, or a script that ignores curl's status, cannot see a missing last chunk. So each piece is cut behind a quote that opens the next line. That also holds if the node is killed between two pieces, but not if a piece arrives in part.

**Formulas.** An apostrophe keeps a spreadsheet from running a string, and changes it for every other reader. It is added only in `text/csv`, and never to a signed number.

## The targets

These are of a new reader with two cores and 4 GiB, on a very crowded machine. Its bucket was on loopback with no added delay, where the figures of b27aac5c had 40 ms. No quiet machine was free.

| | Target | Measured |
|---|---|---|
| The week with a condition | 1.2 s; 256 MiB | 0.6 to 0.9 s; 226 to 277 MiB |
| The turbine's day as JSON | 1.5 s; 256 MiB | 1.3 s; 226 MiB |
| The same as CSV | | 1.5 to 1.7 s; 224 MiB |
| The same as Parquet | 0.5 s; 256 MiB | **1.6 to 1.9 s**; 248 to 256 MiB |

An idle reader takes 76 MiB, and the export's live heap was 80. The rest is the garbage that the node allows itself.

**Parquet misses its target,** and is bound by one core. Of 1.9 s, making the library's values took 0.5, its pages 0.5 with Snappy, and the reading 0.4. The library takes the cells of an optional column only as such values, one at a time.
A quicker Snappy and a row with no cursor brought it down from 2.5 s.

The export was later given the encoder of the stored files in place of the library's writer, and a series whose rows all have every field now reaches it as vectors. The two were not measured apart.
On a machine with a load of 100, the day went from 1.7 to 1.8 s of processor time to 0.9 to 1.05, and took 0.8 to 0.9 s. **That still misses 0.5 s.** Plain times then added about a tenth. The fastparquet engine of pandas had read wrong times from deltas, while Polars, DuckDB and pyarrow read them rightly.
Decoding is 0.27 s of it, Snappy 0.23 and the gathering 0.17, half of which is lists that grow.
A part is read and then encoded, so the second core is mostly idle. To overlap the two might give 0.55 s, at the price of two parts in memory, and was not built.

**The week with a condition** peaks at 315 MiB on a reader of 4 GiB if its values are random. Of that, 64 MiB is the files' chunks, which the cache keeps on purpose, and 70 the downloads that they were copied from.
A reader that is limited to 256 MiB gives the same size of answer with a peak of 194, in 1.85 s of processor time where the large one takes 1.46. So the query needs less than the target, and a large reader takes more. Nothing was changed.

## Shares of series

One step of 250,000 series passed the planner's 200,000 rows, and no part of time could help. A table's rows name their series, so it now takes a share of the groups at a time, by a hash. That is exact for every function.
So it also serves `last`, rates and `LIMIT`, which cannot be divided in time. A share that is too large is divided in four, up to 1,024. Halves would read less, but one huge group would then fail only after ten large reads, and not five.

| 250,000 series at three instants, as CSV: seconds of processor time | A reader of 4 GiB | Of 512 MiB |
|---|---|---|
| A mean by second and series | 8.1 | 7.4 |
| The last value of each | 3.0 | |
| All raw rows | 2.9 | **64** |

The last figure was not traced. The likely cause is that a part narrows by fourths from seconds to one instant, and widens again behind it, and that each of those reads decodes every row.
Shares by stripe would let each read only its own files, and were not built.

## Many exports at once

Six of twelve exports failed on a reader of 512 MiB. A part that lacks memory is tried again smaller, but the 16 MiB of held answer and a Parquet row group were taken midway, with no way to wait.
A table that goes into parts now waits for a turn, and reserves those first. Twelve exports of the turbine's day then all ended whole within 10.6 s, with a peak of 334 MiB.
A turn for every CSV would have put small queries behind long ones. JSON takes none, since a panel cannot wait.

## Other statements, beside the peers

Twenty statements that nothing had been tuned to were then asked of a new reader, of InfluxDB 1.6, of DuckDB on one sorted Parquet file, and of VictoriaMetrics 1.79 where it can ask the same.
The figures are seconds of processor time, from one run each on a very crowded machine, and may be off by a third. The week has 14 million rows of 14,000 turbines. The answers of Keelson and InfluxDB had the same sizes. Their values were not compared here.

| Statement | With vectors | Now | InfluxDB | DuckDB | VictoriaMetrics |
|---|---|---|---|---|---|
| `top(power, 10)` of the week, with the turbine | 32 | 2.3 to 3.3 | 39 | 0.4 | 0.4 |
| The 95th percentile by day and site | 16 | 2.7 | 34 | 1.2 | |
| The median by turbine | 11 | 3.3 | 34 | 0.9 | 1.8 |
| `max(power), wind` by site | 11 | 2.1 to 2.9 | 5.2 | 0.5 | |
| `stddev` by hour and site | 7.8 | 2.7 | 31 | 0.9 | |
| `integral` by turbine | 5.0 | 3.0 | 29 | 3.4 | 0.4 |
| The week's 2,000 rows above a limit | 5.0 | 1.5 to 2.1 | 6.8 | 0.6 | |
| `count(distinct(state))` of 3.6 million rows | 2.4 | 1.9 | 5.0 | 0.1 | |
| A day's mean of a ratio, through a subquery | 2.2 | 2.4 | 5.2 | 0.6 | 0.8 |
| Five minutes of 2,000 turbines, in order of time | 2.5 | 2.6 | 4.3 | 1.0 | |
| A derivative of 1.2 million points | 1.2 | 1.1 | 4.6 | 1.0 | |
| One site's week with a condition | 0.5 | | 0.1 | 0.1 | |

Four changes gave that:

- A reducer gets one series after another within each step, and no heap of all series orders each point. Ranks come from a selection over keys of 16 bytes, with no sort. Together they took the percentile from 16 s to 2.7, and `top` from 32 to 3.8.
- A condition on raw rows gathers only what passes: 5.0 s to 1.5.
- Rows that have all of their fields need no cursor, and interleaved stretches are merged and not sorted: `max(power), wind` went from 7.6 s to 6.1.
- A read for only `min`, `max`, `top` or `bottom` keeps each run's contenders: that statement went on to 2.9 s, and from 960 MiB to 270.

**What is left.** The other functions still gather all of their points, at about 35 bytes each with the slack of growing, and are computed on one core. One site's series lie in most stripes, so its query decodes the times and tags of all.

**What bounds an export of a whole fleet.** Files are in order of series, and parts are of time. So each part decodes every row group that reaches into it, and a day of 14,000 turbines by ten minutes is decoded over 30 times in each pass.
In order of time, each row also comes from another series, and misses the processor's cache: the week took 35 s as one series, and 10 s with `GROUP BY *`. Parts by both time and stripe would mend the first, and were not built.

## Plain panels on expired points

The rule had been to refuse whatever could not be answered as asked. Now some statements get [the nearest exact answer](../docs/reference/influxql.md#name-the-raw-table), and a warning states what it is for.
Grafana draws no warning, so the line is drawn where a viewer would not be misled by the rows alone. A first version also shortened the range of any `min`, `max`, `first` or `last`.
The test of cut totals showed why that is wrong: those are refused just when the cut window may hold their value. They now move only in a range that goes by `now()`.

## Months

InfluxDB's parser knows no `1mo`, and a fork of it for one unit was not worth keeping. So a text that fails for its duration is parsed again, with each such step spelled as a multiple of one odd duration, which the planner takes for a month.
Everything that is keyed by a step, as the cache and the hints are, then needed no change.
