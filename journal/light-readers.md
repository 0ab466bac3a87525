# Keeping readers light under load

[Paging](paged-catalog.md) made one reader of a quiet catalog small. Under load, in a crowd and after an outage, it was not. Figures here are from four cores of a busy machine unless they say otherwise.
[The page of figures](figures.md#at-100-million-files) has those of an idle one.

## Memory

A tester, which is a model, saw readers with a limit of 512 MiB reach 1 GiB in a bulk load, and left ten watches behind when it stopped. Run to its end, its test showed all 9,479 events right.
But the garbage collector had taken the readers' time, and one view stood still for 30 s.

The first guess was that a reader which is behind sees no checkpoint. That was wrong, since the view kept advancing during the load. There were three causes.

| Cause | Chosen | Weighed on paper, and not built |
|---|---|---|
| The layers grew until a checkpoint landed | Drop the oldest while applying, and ask writers until the next checkpoint. That state existed already, for a reader that starts from a writer. | Spilling to disk adds a format, and only moves the bound. Ceasing to apply would freeze every table. |
| Each unfinished listing kept its view's layers for a minute | Open listings share at most two bases | Expiry by the bytes that have changed since would never let a long listing end. |
| Every tombstone was loaded and kept. At 10,000 removals a second, the 15 minutes of grace hold about 700 MB. | Keep a digest for each chunk that the base has | Not sending them would take the state's hash, and the backup, from readers. |

Nobody had seen the third, since no benchmark ran for minutes before its readers started.

With the first two, the tester's load peaked at 448 MiB in place of 1,005, staleness stayed under 0.35 s at each look, and no watch was refused. With no bucket the peak was 390 MiB in place of 604.
The price is that writers served that reader's listings for most of the bulk load. The third has only a test of its own: a start reads under a tenth of the tombstones' bytes.

With 100,000 retentions and 10,000 rollups, a reader holds 100 MB beside its cache. Its first metrics took 5.3 s, because each table cost 16 searches of the index. One search for a small table
takes that lookup from 51 to 9 µs.

## The crowd

A profile of 30 readers on four cores showed no lock and no slow request. The cores were full, at 0.45 s for each reader and 0.18 for its share of the bucket and the generator.

- About half was the background load. A reader spread that by the size of the fleet, but read the size from its checkpoint, in which the crowd had not joined. It now waits until it has caught up.
- The benchmark gave each node its own endpoint. Such a reader polls every witness until one changes, as proof that its bucket is no copy. Nodes now share one, as in production.
- Planting the files stopped the writers, so destructive time lagged, and readers were sent every id. The benchmark now confirms the clock. A real cluster has that cost too, until its clock has caught up.
- The benchmark asked each reader 100 times a second whether it was ready, and listed in pages of 1,000. It now asks 20 times, and uses the Go client's 10,000.

So only the first is a gain of the product, and they were not measured apart. A first fix made every reader wait up to 10 s. With the endpoint and the probes it took a start to 0.19 s, but a lone
reader's first listings went from 6 to 32 ms at the median. So the wait follows the size of the fleet.

## A zone that returns

On separate machines, 134 readers came back after 60 s. Each applied the 600,000 entries that it had missed, shed its layers on the way, and asked writers for listings at its old index.
A writer undid the whole minute for each. That took 4 to 5 cores on every writer, save p99 was 3.3 s, and all were current only after 20 to 45 s.

A reader that is far behind now starts again from the newest checkpoint. One that was frozen through 600,000 entries was current 0.27 s after it woke. A writer undoes only the edits within the listing, and refuses past a bound.
Answering from the writer's own index was not chosen: a listing's pages, and a query's listings and policies, must all be of one state.

## A reader with no limit

With no limit on memory, a reader's cache of the catalog could take 2.4 GiB. A tester, which is a model, saw one load 1.3 GiB for 15 million files, and one that joined during an expiry take 41 s and 4 GiB.
Such a reader now has 128 MiB for that, as one of 512 MiB does, and asks a writer for a snapshot with no files if they are more.

The code shows a second cause. A large expiry has few entries and many edits, so the writers' history may not reach back to the newest checkpoint. A joiner then takes a snapshot.
If the history passed that too, the joiner went back to the checkpoint, since only a ready reader refused an older state. Now none takes one. A test shows that step. The join at 15 million files was not run again.

## Why a join seemed slower

`keelson bench cold` took 2.8 to 3.0 s for a join, where release 79c5c2f takes 1.3 s. The first guesses were the proof that the bucket is no copy, and the greater number of its requests. With 100 files both builds took 1.3 s, so neither was the cause.

That release wrote a checkpoint soon after each order, for its undo, and the benchmark gives orders right after it has loaded its files. The archive has made that checkpoint needless. So the benchmark's readers now start from the
empty first checkpoint, and are fed all of the files.

| A join to 100,000 files, on a bucket that takes 40 ms, in seconds | 79c5c2f | Now |
|---|---|---|
| From 2 s after the files were loaded | 0.6 to 1.0 | 1.0 to 1.5 |
| From 33 s after, when both have a checkpoint of them | 0.53 to 0.58 | 0.55 to 0.69 |

What is left is about one request: a listing of the checkpoints asks for a second page. Nothing was changed, since a checkpoint comes every 30 s.

## The feeds' pace

The pause between two rounds was the sum of one for many feeds and one for a heavy load. It is now the longer of the two. With 2,000 feeds on 32 idle cores, in three runs of each, that alone took
visible p99 from 57-63 ms to 45-47. Save p99 did not rise, and the machine was busier by under two cores. The 54 bytes a change were never those of one file, which takes 36: the load also has swaps.

## Listings

A packed page built each file, with its key, and took it apart again. Packing from the rows took a listing of 1,046 files from 2.1 to 1.3 ms at the median, and from 5.4 to 3.2 at p99. Part of that is the benchmark's larger
page, which spared a second request. The scan and the packing alone went from about 0.9 to 0.6 ms.

What is left is flat: 0.26 ms of scanning, which looks back over 2.4 hours, 0.2 of packing, 0.3 in the client, and the rest in HTTP/2 and waking threads. A p99 of 1 ms would need each of those halved.
Skipping a run in which no file ends late enough, without sorting it, took the scan from 0.26 to 0.21 ms. That was not worth its code.

## The ceiling of changes

`keelson bench ceiling` builds its batches before the clock starts, and takes about 4% of the cores. Giving a batch to the loop as one event, at c40136f5, took three writers on four cores from 38,000-40,000 changes a
second to 63,000-67,000, in three runs each. That is work saved beside the loop, so it shows only where cores are short.

With more cores the leader's loop is the bound, at 8 µs a change: 24% for the catalog, 28% for the ids, 10% to decode and validate, and nothing else over 6%. etcd commits 256 changes as one entry, checks nothing and remembers no id.
Twice its rate needs a loop of 4 µs. That means taking the ids out of the sorted map, whose layout is part of the stored format, and applying on several threads. Neither was built.
