# Summing on vectors, with a proof in place of a sort

The scan of [the first design](rollup-speed.md) turned every value into a row and a cell, and hashed every row to look for overwrites. It cost 137,
1,130 and 2,780 ns a point on feeds A, B and C (14,000, 140,000 and 1.96 million series), on one core, and held that core while it waited for the bucket.

## The roofline

| For each point | On a calm core |
|---|---|
| Snappy, on readings of two decimals | 5 ns. It is bound by branches: two unpredictable operations for each value. |
| The seal's CRC; count, sum, minimum and maximum | 0.3 and 0.8 ns |
| C only: 64 bytes of state that no cache holds (fingerprint and guess 24, front 8, sums 32) | 2 ns at 29 GB/s |
| A host's network, at 5.4 bytes | 4.7 ns for all cores together |

So the floor is about 6 ns, or 8 for C, and four cores at 20 ns fill the network.

## The proof

Each field of each series in each window has a front, the latest time seen. A cell beyond it is new. What is behind it is settled by reading
again, in the files that can hold the series (`engine/internal/tally`). What was weighed, on paper, for files that come out of order:

| Option | Verdict |
|---|---|
| A list of intervals for each series | For C that is 16 bytes a point until neighbours join, and they cannot: the gap between two readings proves nothing. |
| A bitmap of 64 slices of the window | Proves C, but A's neighbouring runs share a slice, and an hour's slices are too wide. |
| The two largest holes | With 256 requests under way, neighbouring seconds overtake each other all the time. |
| **Fetch in any order, and sum in order** | Chosen. A compressed file, at 5 bytes a point, is the smallest form in which to hold what came early. |

Three details came from thinking about what breaks it. Files are ordered by their *last* time, or one retried request would bring a whole flush
forward and cast doubt on all between. Fronts are by field, or lines whose fields arrive apart would all be doubts. And the second release scattered a
series over a merged file's row groups, so a file is compared only with other files.

A doubt needs no versions. If all copies agree, the point counts once; if not, the slot is counted afresh. Taking the old value out of the sum was rejected:
a minimum cannot forget, and 1e300 overwritten by 1 leaves nothing of the other terms. To find the files of a series, each slot remembers the row
group that first had it, modulo 256, and each row group has a bitmap of those. Among 200 files, a retry then reads 3, an erasure 10, a correction 14 and a merge none
(`TestAFoldReadsOnlyWhatItMust`). A query cannot forget one series, so after a correction it reads its files twice.

## What each change gained

Processor ns a point, on one core of a machine so busy that Snappy alone took 8 to 10. They vary by a third. Files hold one post each.

| | A | B | C |
|---|---|---|---|
| The scan, on a calmer machine | 137 | 1,130 | 2,780 |
| Vectors and fronts, with the library's pages and spelled series (e2fffe5; 20 s of feed) | 39 | 47 | 214 |
| The four changes below (e760706; 30 s, which by itself takes about 15 off C) | 19 | 25 | 62 |

These four were made together. Each one's part is read from the profiles before and after, and was not run alone.

| | A | B | C |
|---|---|---|---|
| Pages unpacked straight into vectors, with changes of series marked while the indexes are read, and tags written as plain runs | 7 to 2 | 22 to 8 | 23 to 12 |
| A pooled footer decoder that keeps the last layout | 8 to 2 | 3 to 1 | |
| Fingerprints: a sum of 128 random bits for each tag, drawn once for each entry of a dictionary | | 5 to 3 | 89 to 19 |
| Pages of slots in books and not in a map, and fronts of 8 bytes for 24 | 9 to 3 | 4 to 3 | 57 to 10 |

Not reading `_version` unless a repair needs it came later. The profile gave it about 3 ns on compacted files.

## Beside DuckDB

`BenchmarkRollup`, with DuckDB 1.5.1 on the same three cores of that busy machine: 30 s of the full feed, from memory, the output included. A flush has seven
posts, and a compacted file one stripe of ten seconds. DuckDB ignores overwrites and checks no checksum. Processor ns a point, in one run:

| | A flushed | A compacted | B flushed | B compacted | C flushed | C compacted |
|---|---|---|---|---|---|---|
| Keelson | 18 | 14 | 28 | 26 | 78 | 59 |
| DuckDB | 56 | 37 | 101 | 88 | 308 | 223 |
| Times as fast | 3.0 | 2.6 | 3.6 | 3.4 | 4.0 | 3.8 |
| The aim | 3 | 3 | 6 | 6 | 6 | 6 |

Only the first meets its aim. On the files of one post for which the aims were set, DuckDB took 108, 166 and 430, or about six times our 19, 25 and 62, though
those were separate runs. Larger files and stripes helped it more than us.

By the clock it is worse. On separate machines of eight cores, with 19 s of a real cluster's files, `keelson bench stored` at c30ddf2 gave 1.9 and 2.0 times
DuckDB on A, and 2.5 on flushed B. The likely cause, which was not confirmed, is that fronts and sums are updated by one core at a time: that is 5 of A's 17 ns,
and caps a job near 200 million points a second. Giving each field, or each range of slots, a turn of its own would lift it.

What is left above the floor: Snappy is 40% of A and B, and both programs pay it. B at six times would leave 5 ns for all else, where it takes 12 to 18.
Only another encoding changes that, and each one tried costs bytes or readers. In C about a third is making 2 million slots and writing them out, which a whole
minute spreads twice as thin. The rest is seven short passes over each row, which could be fused or written for SIMD.

## Queries

- **Waiting holds no core.** A hundred queries on a bucket of 100 ms are answered in 0.5 s, by real processes. With 64 clients and 40 ms, a reader went from 45 queries a second to 407,
  and 1,118 from its cache, on three cores that the clients and the bucket shared. Memory, not cores, now admits a query: each
  starts with 3 MiB, and starts again with 192 if that is too little. Admitting all at the larger size would have allowed five at once.
- **Deletes are looked up by dictionary entry.** 300 pending erasures add 2 to 16% to a query (`BenchmarkQuery`). They used to multiply it by 24.
- **The cache holds ranges as they were asked for.** That is enough, since a dashboard repeats its reads. An hour of one turbine in a file for each stripe is 1 GET
  cold at 640 turbines, and none warm. The last ten minutes of a rollup are not merged yet, and cost a GET or two for each minute.

## What failed

- **The library's pages were a wrong guess.** A prototype had found no gain in reading pages by hand. That was on one wide column: with three tags, its
  indexes, copies and buffers were half of B.
- **Spelling each row's series** cost C 27 ns to build and 22 to compare, even with copies of a fixed 32 bytes, which stalled on each other's stores.
- **A Snappy decoder without branches**, in Go with unsafe loads, took 9.0 ns a value beside 6.5 for the library's assembly. It was not committed.
- **Snappy's faster encoder** takes 21 to 30 ns a value for 32 to 35, and 2 to 6% more bytes. Bytes are worth more.
- **Random histories missed 7 of 18 planted bugs** in the proof and the fold, all in repairs. One was in code that turned out to be redundant. The other six have tests of their own now, one of which shows its bug by never ending.
