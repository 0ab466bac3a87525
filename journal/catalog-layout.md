# The catalog's layout

Every node holds every file: 10 million for the customer, 50 million at the design's scale. etcd needs 1.5 GiB for 2 million
keys. The catalog also had to give a view in constant time, load in a second or two, and never stall the Raft loop.

All figures are from `go test ./internal/state -run - -bench Catalog -v -files N`, on a 32-core machine that other work kept at
a load average of 5 to 320. One binary measured 5.0 and 7.5 µs for the same change a minute apart, so only runs made side by
side are compared.

## What was built

One structure, `internal/state/packed`: sorted, immutable blocks of up to 512 records under a copy-on-write tree. Each block has an
append-only tail and a bitmap of dead records, and is repacked once in about a hundred insertions. A block's bytes in memory
are also its bytes in a snapshot. The files are one such map and the remembered ids are another.

| | 10 million files, two runs | 50 million | Target |
|---|---|---|---|
| Bytes a file | 55.1 | 55.8 | about 50 |
| Load from disk, page cache warm | 0.20, 0.37 s | 1.35 s | 1.5 s at 10 million |
| Listing 1,000 files of an hour, p99 | 0.8, 1.8 ms | 2.7 ms | 2 ms |
| Applying a one-file change, with decoding | 3.9, 6.4 µs | 7.3 µs | 3 µs |
| Replacing 20,000 files by 20, median | 19, 32 ms | 24 ms | 20 ms |
| Adding 20,000 files to 1,000 tables, median | 44, 77 ms | 75 ms | 20 ms |

These were taken before the last change described below, which cut a fifth from a one-file change. The last three miss.
The profile is flat: no function has over 10%, and the largest share, a fifth, is finding a block and copying
the path to it after a view. A change is three insertions (the file, its id, the change's id) and two lookups.

## Rejected on paper

These were not built. The reasons are arithmetic.

- **A B-tree of `model.File`.** About 200 bytes a file before its strings, and every one a pointer for the collector to follow.
- **Small blocks, copied on every change.** No tail, and much less code. But 3 KB a change at 100,000 changes/s on 63 replicas is
  19 GB/s of fresh memory on one machine.
- **Runs by table and fixed time window**, as the design sketched. With Zipf tables no window suits all: one holds a single
  file and another a million. Blocks split by count need no window, and tiny tables share one.
- **An index by id.** Only the orphan sweep wants it, and it would add an insertion and a scattered deletion to every file's life.
  The sweep scans a view instead, off the loop. That is sound because an id that is past the horizon and not live in one view is
  live in no later one. The price is that apply cannot check this again.

## Long files

A listing must look back by the longest span it may meet. Keeping the greatest `maxTime` of each block does not help: one file
in a thousand that covers a year spoils every other block. So files are ordered within sixteen classes of duration, each 8 times
the last, and a listing merges them. `TestLongFilesDoNotWidenListings` lists 110 of 50,000 files and reads at most 112.

**The wrong guess** was that nothing below a minute needed telling apart. There were eight classes, and the shortest looked back 69 s.
The microbenchmark's files last a minute, so it showed nothing. On real processes at 16,000 changes/s, with files and listings of
100 ms, skipping files took 57% of a reader's CPU. With classes down to 0.5 ms, and only those visited that a table has,
the whole listing takes 24%, of which finding the classes is 10. Listing an hour takes as long as before.

## Repacking in step

Flushes are aligned to the clock, so a thousand tables fill their tails together, and a fixed threshold would repack them all in one
change. The threshold is a die rolled with the record's hash. It is still deterministic, and replicas end with identical blocks.
That turned out to matter: a new leader's checkpoint reuses the packs of the old one's.

## Making apply faster

**The wrong guess** was that generated protobuf code was the cost. Decoding changes by hand (455c24f) cut the allocations from
16 to 10 a change and made no difference that the noise let through: 7.5 against 7.4 µs. It helped the large swap, from 47 to
39 ms, and stayed for that. Sorting tails as integers, copying unchanged stretches of a block whole, and a 16-bit tag for each
record of a tail (5a0e423) did more. Side by side, three times, with both changes: 8.4, 7.8, 8.5 µs before and 6.2, 5.6, 6.3 after.

Profiles on real processes then suggested that what is allocated counts most, since it is cold in the cache. A change still sat in a
protobuf envelope, which copied it. With a fixed header instead, side by side: 5.8, 7.4, 5.7 µs before and 4.6, 5.9, 4.4 after.
It still allocates 1.5 KB, mostly in repacked blocks, growing tails and copied paths. Appending to a tail that views share,
with no copy of the path, is the next thing to try.

## The collector's headroom

By default Go lets garbage grow to the size of the live heap, which doubles a catalog. Collecting a heap without pointers is cheap,
so `keelson serve` allows 128 MiB or a fifth. One run each of
`keelson bench steady cold --files 10000000 --rate 2000 --duration 40s --node-flag=--id-horizon=30s`, with 3 writers and 1 reader:

| Garbage allowed | Cold reader | Leader, after the load | Leader's cores |
|---|---|---|---|
| `GOGC=100` | 956 MiB | 2,266 MiB | 1.32 |
| 192 MiB or a quarter | 908 MiB | 1,164 MiB | 1.06 |
| 128 MiB or a fifth | 820 MiB | 1,079 MiB | 1.46 |

The leader also holds the log's tail. A database that embeds a node keeps its own setting.
