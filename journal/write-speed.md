# How fast points can be written and merged

At 2 million points a second, ingest took 0.5 to 2 cores and compaction 0.4 to 5.6. Merged files of one field a line were 40 to 60% larger than
their inputs, and erasing one turbine rewrote the whole table. The feeds are A (ten fields a line, 14,000 series), B (one, 140,000) and C (one, 2 million).

## The floor

A point is 15 bytes of text on A and about 65 on B and C, and 5.3 stored. Looking at each byte once, at 1 ns, is 15 and 65 ns. Snappy takes 15 to 25 ns to
write a random reading and 5 to read it. Moving 8 to 28 bytes of vectors three times is 3 to 10 ns. So ingest cannot go much below **35 ns on A and 95 on B and C**, or
a merge below **30 and 40**, while the files are plain Snappy Parquet. Snappy's costs were measured, on a shared machine whose speed varied twofold. The others are estimates.

## What was built

Frames held a string and a hash entry for each row, and a 16-byte cell for each point. One type, `points.Pile`, now serves the parser, a flush, a merge and an
erasure. It numbers each tag's values, sorts the dictionaries and not the rows, packs the ranks into a key and sorts by counting. Rows that share a series and
a time then lie side by side, so the search for overwrites costs one comparison a row. It does more only when it finds one.

CPU ns a point, median of three runs in turn on an otherwise idle machine, one core each (`go test -bench 'Parse|Ingest|Merge|Erase' ./engine`). Runs differed by up to a half.

| | A before | after | B before | after | C before | after |
|---|---|---|---|---|---|---|
| Parse | 269 | 91 | 938 | 432 | 993 | 334 |
| Parse, sort and encode | 405 | 131 | 1,956 | 469 | 2,291 | 552 |
| Merge into one file | 269 | 78 | 1,894 | 192 | 3,354 | 190 |
| First merge, into 64 stripes | | 86 | | 196 | | 208 |
| Second merge, of a stripe | | 84 | | 215 | | 172 |
| Erase a turbine, for each point of its file | 213 | 82 | 1,428 | 156 | 1,424 | 171 |
| Bytes: flushed | 5.27 | 5.31 | 6.64 | 5.65 | 6.87 | 5.58 |
| Bytes: after the first merge | 5.38 | 5.09 | 9.22 | 5.81 | 11.11 | 5.56 |
| Bytes: after the second | | 5.03 | | 5.31 | | 5.39 |

Both merges together take 63% of the old one on A, 22% on B and 11% on C. B still grows by 3% in its first merge, for ten minutes: it gains a column of versions,
and memory allows a row group only two seconds of each series.

## Each change by itself

These were timed on the busy machine, so only the first two and the bytes are beyond its noise.

| Change | Gain |
|---|---|
| A scanner of our own, which reads in place into vectors | Parsing, 2.2 to 3 times. A property test and a fuzzer hold it to InfluxData's decoder. |
| The pile in place of frames, with the writer from vectors | What ingest spends after parsing: from 136 to 40 ns on A, and from over 1,000 to about 200 on C. Merges, 3.4 to 18 times. The two were not timed apart. |
| Sort by the stripe tag, or else the richest one, and not by the first in the alphabet | Merged C, from 10.0 to 5.5 bytes a point, and B from 6.4 to 5.5. A device's series share their times and versions, which Snappy finds only if they adjoin. |
| Vectors sized once, and a table of guesses before each tag's map | The map was 9% of C's ingest, and is gone from the profile. No gain could be told from the noise. |
| Snappy's quick encoder for flushes | 15 ns a reading in place of 24, for 1.6% more bytes. Merges keep the slower one: 2% of 400 TB costs more than a twentieth of a core. |

**What failed.** A Snappy encoder that probes once for each double, and not at each byte (commit 431ecaa). The guess was a third of the time. It took 14 ns on
hundredths, against 15 for the library's quick encoder, and lost on the seven other kinds of reading: 31 against 19 on singles.

A merge that narrows its pass once wrote rows twice, since the reader had begun on the next row group. The account of rows caught that before the map of points did.

**What is left.** Ingest is 4 to 6 times its floor, and a merge 3 to 5. The parser's profile is flat: names are scanned and then compared, where one comparison with the
last line would do. A merge copies its bytes about five times. On a live writer at 130,000 points a second, parsing and encoding were a third of its time.

## Stripes beside whole files

Ten seconds of the full feed, merged both ways and queried cold from memory (`BenchmarkLayout`): ms, requests, and MB fetched.

| One field of | A whole | A in stripes | C whole | C in stripes |
|---|---|---|---|---|
| a turbine | 7.8, 12, 5.5 | **0.8, 3, 0.7** | 26, 11, 12 | **4.5, 5, 1.8** |
| a site of 100 turbines | **7.0, 12, 5.5** | 15, 192, 47 | **41, 21, 26** | 209, 324, 116 |
| the farm | 27, 30, 14 | 17, 192, 47 | 1,230, 206, 274 | 1,540, 972, 349 |

Stripes cost a query by any other tag up to five times: whole files are sorted by turbine, so a site's rows lie together. That is the worst case, before the second merge.

| At the full rate, from the sizes and the rules | Whole files of 48 MB | Stripes |
|---|---|---|
| Ingest | The same. The stripe only orders the tag's dictionary. | |
| Files an hour, once settled | 790 | 384, of 100 MB |
| Files of the last ten minutes | 130 | up to 4,200 |
| Compaction's PUTs a second, and dollars a month at S3's list price | 0.2; 3 | 6.5; 84 |
| Erasing a turbine from 400 TB | all of it | 6.3 TB |

Stripes won on erasure, which is a duty, and on the commonest query. Splitting a minute at once would save the second merge, but holds 630 MB of outputs and leaves 40 million files.
A merge splits only as far as 512 KiB a file, and only between aligned halves, so that parts of different sizes can be merged later without mixing. In a simulation of sizes, the
customer's points are rewritten twice, those of a hundredth of that rate four times, and an hour of 3 MB ends in four files. A year of hourly readings went from 8,760 files to 34.

Erasing a device from 6,000 tiny files ran at 1,500 files a second, on a bucket with no delay.

The default tag is whatever the first split finds richest, and the log records it when that merge lands. An order from the compactor would have needed a right that it should not have.

## A writer's files

A pause of 20 ms made 162 PUTs a second of 250 small requests to five writers. A fixed 250 ms makes 20, but holds a loader that waits for each answer to four requests a second.
Size cannot tell that loader from a gateway. Timing can: its writes all arrive early in a pause. So a writer has a burst of 200 files, gains four a second, and is refunded eight for
a pause whose second half was idle. The same load now makes 20 PUTs a second, with answers in 174 ms and 297 at p99. In fake time a lone loader gets 23 flushes a second in place of 50,
and 20 random requests a second make 6.6.

## Deletion beside ingest

The collector halved its rate when it was throttled, and was back at the limit four seconds later. Each time, a flush spent its three attempts within one throttled second: 68 of
2,335 writes failed. Six attempts over 1.5 s, and the longer pause, brought that to none of 1,657. The collector now also stays at two thirds of the rate that was refused, and creeps up from there.

## An idle compactor

It asked each of 100,000 tables for new files twice a second, which took 0.32 cores. The record of changed tables would not do, since it knows only those with a policy. The catalog's blocks
carry the index of their last change, so one walk skips all the old ones: 0.007 cores.
