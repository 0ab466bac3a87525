# The engine's files

The engine has to be thin, readable by other tools, and cheap enough that 2 million points/s leave the machine to the control
plane. No writer knows a table's schema.

## Shape

A table is wide: `time`, a column for each tag, a column for each field. One row for each point would have made duplicates
simpler, at ten times the rows for turbine data, and rows are what cost time: each needs its series spelled and hashed.

In memory the columns are sparse. A dense frame would let one small request with a new field on every line ask for gigabytes.

A field may change type from one write to the next, since refusing that would need a replicated schema. Each type gets its own
column, and the later value wins across them.

## Where a flush is cut

Adding a file makes every rollup window that it spans due again. One point six hours late, filed with fresh ones, would have the
leader roll up 360 windows anew. A flush is therefore cut at the table's window edges. A sparse backfill could then make a file of
every line, so the windows double until the flush has about 2,000 files at most. Such a file can be months wide. Ingest cannot prevent that, since
retention may be set afterwards, so it is retention that hides and trims the expired end. A flush is also cut at each frozen span, across which the
catalog takes no file.

A fixed flush interval is wrong at both ends: 100 ms over 20 tables and 5 writers is 1,000 files/s, and it makes a lone `curl` wait.
A flush starts at once on an idle writer, and earns a pause of 20 ms for each table that it holds. [A later entry](write-speed.md) lengthens that.

## Compression

Bytes for each point in a fresh file of 1,600 lines, and after merging 300 of them (`go test -bench . ./engine`). The generator's
values are multiples of 1/64, so that sums are exact. For the second pair of columns it was changed to multiples of 0.01, which is
how sensors report. Both are uniformly random, so real data should do better.

| Encoding | 1/64: fresh | merged | 0.01: fresh | merged |
|---|---|---|---|---|
| Plain, uncompressed | 9.3 | 8.8 | 9.3 | 8.8 |
| Plain, Snappy | 5.8 | 5.0 | 5.8 | 5.3 |
| Plain, zstd | 3.4 | 3.2 | 4.3 | 4.0 |
| Byte stream split, Snappy | 4.1 | 3.5 | 7.9 | 7.4 |
| Byte stream split, zstd | 3.2 | 2.9 | 6.3 | 5.9 |

Byte stream split looked like a free gain on the generator's data, and loses on decimals: choosing it would have tuned the engine
to its own benchmark. zstd is a quarter smaller than Snappy on decimals, but took about 1.5 times as long to ingest, roll up and
rewrite (two runs each on a busy machine). Processor time is what consensus competes for, so the files use Snappy. The codec is
recorded in each file and can change without a new format version.

## Checksums

Parquet has a CRC for the inside of each page, and none for page headers or the footer. Flipping one bit in each byte of a file of 1,435
bytes gave 38 wrong answers with no error: a column renamed, so that its field read as empty, or a row group's bounds moved, so that it was skipped.

| Option | Why not, or why |
|---|---|
| A checksum of the object, in the catalog's `meta` | A query of one column would have to fetch everything. The earlier releases also know their files by `meta` being exactly `kpq`. |
| A checksum for each column chunk, in the footer | The footer would still need one of its own, and the library does not say where a chunk ends until it has written that footer. |
| **A CRC of each 16 KiB, and of the footer, in the gap before the footer** | It needs nothing from the library, and works on a stream. Other readers find the footer from the end, and never look there. With the table's name it adds 55 bytes to a small file, and 0.02% to a large one. |

The first two were only reasoned about. Reads now cover whole blocks, which would have multiplied the bytes of a file with thousands of small
chunks, so neighbouring chunks share a request. The footer also says that the file is sealed, so damage to the seal's mark cannot make it pass for an old one.

Files of the first two releases cannot gain a seal, but they say most things twice: names in the schema and in the `keelson` key, rows by file,
group and chunk, and offsets that must adjoin. The first guess for a second copy of the time bounds was the deprecated `min` and `max`, which this
library does not write. The page index has them. With those checks, every bit of four such files (103,000 flips, four reads each) gives the right
answer or an error. Without them, 41 of 1,848 flips in the smallest are wrong. That shows single bits in these shapes, and is no checksum.

## Strings and large integers

A summary's count included strings, so 10 and "N/A" had a mean of 5. Taking strings out of `count` would have changed what released programs
read, so a summary counts them apart.

Sums were doubles. The choice was between a second, 128-bit summary for integers, stored beside the first, and keeping only what rounding took.
The second costs one comparison until a sum passes 2^53, and stores nothing more than a count of integers until then. That count is needed:
by its value alone, a rollup's sum of 1e18 could be a float's, which nobody expects to be exact. A minimum cannot be split into two cells that
add up, so a bound that no double holds is stored as an integer in the double's place.

Adding exact fields to the answer would have left a program that reads `max` as wrong as before. So such an answer is refused unless the
caller asks for it. Rollups that landed below level 3 never recorded any of this, and nothing can recover it but rolling up again.

## No cap on a window

A rollup failed for ever above 8 million summaries, which 14,000 turbines with 600 sensors exceed. It now halves its rows by hash until a share
fits 256 MiB, and reads the inputs once for each share. That fleet goes through two tiers in 34 s on a busy machine, ingest and queries included, in a
process that peaks at 1.1 GB with all of its objects in memory. Parquet fixes its columns before the first row group, so a rollup in shares takes every
column that its inputs' footers could need.

## Reading

Opening a file fetches its last 512 KiB, which for a fresh file is usually all of it. A merged file has row groups in order of
time, and a query fetches only the columns and groups that it needs.
