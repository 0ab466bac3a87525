# The fleet's slow saves

[On separate machines](separate-machines.md#the-designs-fleet), 400 readers beside 100 million files missed four targets. Our first guess for all four was something that grows with the catalog:
the collection of a 12 GiB heap, snapshots or checkpoints. That was wrong. The collector had stopped the first leader for 17 ms at worst, and with two readers the same catalog had a save p99 of 24 to 32 ms.
On one idle machine, three writers of 100 million files save 10,000 changes a second with a p99 of 17 ms.

## With no fault, the wait was the generator's

Save p99 was 0.2 to 0.45 s, yet the generator had repeated no change in those rows, though it gave each call only 200 ms. So the time was not spent in a call.

The generator judged each listing by going through every cell of its table, under a lock that each save takes twice. After five minutes that took 556 µs, and 400 readers gave it 1,300 listings a second.
We ran its ledger with no cluster at all, and saves of a fixed 8 ms, on three cores of a busy machine.

| | By table | By hour, with no pointers |
|---|---|---|
| Judging a listing (`BenchmarkJudgingAListing`) | 556 µs | 2.8 µs |
| One collection of the generator's garbage | 244 ms | 20 ms |
| Save p99 at 700 listings a second, after 100 s | 16 ms | 22 ms |
| Save p99 at 1,600 listings a second, after 280 s | 130 ms | 17 ms |

The generator's machine was slower than this one, and its host took up to 30% of its time. The writers' hosts did the same, so some tail will remain there.

## The zone was back after 4.8 s, and not 12

We had counted from the time at which the cut was to end, and blamed dead connections in our proxy for the first 8 s. But all nine machines of the zone were first answered within 43 ms of each other, 7 s later, on feeds
that pass through no proxy too. So the cut itself ended late, most likely behind a profile of 10 s that came before it in the script. All 134 readers were current 4.8 s after that.

## With a zone lost, most of the wait was the client's

The writers' own histograms gave a median near 0.12 s and a p99 under 0.5 s, where the generator saw 0.2 s and up to 1.7. Three faults of the Go client and one of the benchmark lay between the two.

- A bare majority answers all batches together, after each write of the ledger. The client had at most four in flight, so a change waited for a whole save before its own began. Further batches now follow at intervals
  that grow by 1 ms each. A larger fixed number would have made every batch small on a quick cluster.
- One slow save moved the client to the next node for the rest of the term. It ended on the last live follower of its list, which took over 90% of the changes and had no idle core at peak ingest. It now tries the leader again after 15 s.
- A change went to three nodes at most, and a zone may have three of seven writers.
- The benchmark withdrew a change from the Go client after 200 ms and sent it through another, so each slow save began again. No user of that client does so.

## The ledger's slow writes get a copy sooner

[We had written](zones.md#the-ledgers-pace) that only overlapping writes could get a bare majority much below 120 ms. That took the time of one write as given. But a write already gets a copy with the same condition, of which
at most one lands. It came only after 150 ms or more. We weighed earlier ones in a model with a median of 40 ms and a p99 of 300.

| The copy goes after | Requests for a write | Save p50; p99, if a copy that loses costs a read | If the winner's answer is taken too |
|---|---|---|---|
| Never | 1 | 106; 509 | |
| 116 ms | 1.11 | 102; 347 | 101; 314 |
| 58 ms | 1.34 | 98; 318 | 94; 251 |
| 40 ms | 1.52 | 93; 296 | 88; 223 |
| 20 ms | 1.95 | | 76; 183 |

The copy now goes an eighth after the usual time, so a store that always takes the same time gets none. A request that fails its condition waits that long again for the other's answer.
The price is about 13 more requests a second while a bare majority lasts, and no version but that of each write. The gain needs two requests to be slow independently of each other, as they are in our proxy. We have not measured it on Amazon S3.

These are three runs of each, in turn, on idle cores and with `--realistic`. The zone is three of seven writers, frozen for 20 s at 10,000 changes a second, and its figures include the election.

| Median; p99, in ms | Before | With the four changes above | And the early copy |
|---|---|---|---|
| The leader's zone is lost | 229–248; 922–1,261 | 141–156; 514–576 | 116–130; 257–395 |
| Two of three writers, 300 changes a second | 123–141; 500–650 | not measured | 93–96; 254–292 |

The four changes were not measured apart. What is left is two writes in a row, so a p99 of 0.3 s is at the edge of what this bucket allows.

## What stops the other targets

| Target | What was measured | What it would take |
|---|---|---|
| 250 cold readers in 5 s, at 10,000 changes a second | A reader must apply the 100,000 changes or more since the checkpoint. Alone it had used 0.5 s of processor time by its first listing, so 250 need 4 s of 32 cores, beside the writers and the generator. They fall behind meanwhile: each used 1.5 s, and the last was ready after 14 s. On separate machines, 21 shared 8 cores and filled them. | The two cores that the target gives each reader |
| A realistic commit in 12 ms | At 10 changes a second, where a change seldom waits for an earlier sync, it takes 15 ms. The added delays are 9, a commit with none takes 3.0 to 3.4, and the rest is TLS and the proxies that add the delays. | Overlapped syncs would [gain 3 ms](zones.md#syncs-do-not-overlap) under load at most, and cannot reach 12. |
| Listing 1,000 files in 1 ms at p99 | A listing of one file takes 0.6 to 0.7 ms, and 1.5 to 1.7 at p99, on the cores where 1,046 files take 2.1 and 4.0. So the call alone is over the target. | Another transport than HTTP/2, and [half the work for a file](light-readers.md#listings) |
| Twice etcd's changes a second | The leader's loop is still [the bound](light-readers.md#the-ceiling-of-changes). Two thirds of it is applying, and its largest part, the repacking of blocks, is 27%. Without any repacking it would gain 37%, where 80% is needed. | Applying on several threads |
