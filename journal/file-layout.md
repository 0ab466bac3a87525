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
every line, so the windows double until the flush has about 2,000 files at most.

A fixed flush interval is wrong at both ends: 100 ms over 20 tables and 5 writers is 1,000 files/s, and it makes a lone `curl` wait.
A flush starts at once on an idle writer, and earns a pause of 20 ms for each table that it holds.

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

## Reading

Opening a file fetches its last 512 KiB, which for a fresh file is usually all of it. A merged file has row groups in order of
time, and a query fetches only the columns and groups that it needs.
