# What a request and an idle writer cost

## One survey of a request

**The problem.** A profile of the catalog's ceiling had two walks by reflection at 12% of the leader's time. One found a request's unknown fields, and the other its memory. A third pass, over the bytes, ran before large requests were decoded.

| Option | Verdict |
|---|---|
| Skip both walks for a change that only adds files | Not built. It would miss a field that is added later. |
| Let the pass over the bytes find both, from a table of each message's fields | Chosen. |

`BenchmarkAcceptingABatch` decodes and checks a batch of 256 changes. On a crowded machine, three runs took 6.1, 6.2 and 7.5 µs a change before, and 2.2, 2.3 and 3.3 after. The ceiling itself was not measured again.

Connect passes nothing from a codec to an interceptor but the message, so the verdict travels in a field that no schema has. JSON is encoded again and then surveyed, which keeps one way of counting.

**Not built.** The node decodes each change a second time to choose its durability, at about 2% of the leader's time. To let the handler choose would be wrong on a writer that has no state yet.

## Applying beside the loop, and ids in bulk

At the ceiling the leader's loop took 42% of its time, and five sixths of that was applying: about 5 µs a change, of which the ids were a third and the catalog a quarter. Handlers took 18%, the collector 12% and the archive 7%.

Each build ran three times with all of its processes on 8 cores of an idle machine, as `keelson bench ceiling --files 0 --readers 1 --compactors 0 --changes 500000`. The lower three rows shared that machine with one more cluster than the upper two.

| Thousands of changes a second | Runs |
|---|---|
| Before | 72, 87, 89 |
| etcd 3.7, with `GOGC=400` | 76, 80, 86 |
| [Ids in bulk](ids-in-bulk.patch) alone | 71, 83, 84 |
| Long batches beside the loop alone, as built | 78, 90, 92 |
| Both | 86, 96, 101 |

With `GOGC=400`, both gave 86 to 110. So each gains about a tenth beside the other, and **150,000, or twice etcd, is far off**. Three writers, a reader, the bucket and the load share those cores.
With all 32 cores, on a host that grew quieter, the build gave 87, 91 and 115, in turn with 56, 76 and 97 before. At 5 µs a change the applier alone would allow about 200.

Only a batch of 16 KiB or more goes aside. An earlier trial that sent every batch there added a millisecond to a save. A long entry now also delays no heartbeat.

The ids in bulk were left out. Their blocks depend on how a writer's entries fell into batches, so after a burst or a restart the writers no longer have the same blocks. A new leader's checkpoint and a writer that catches up both rely on that.
A tenth of a figure at fifteen times the design's load is not worth it.

## An idle writer

Five idle writers took 0.64 cores together in one run on a crowded machine, where the aim is 0.2. Each was switched in about 4,800 times a second.

| Of their profile | Share |
|---|---|
| Go's scheduler, finding work and parking threads | 31% |
| The Raft loop, of which the tick is 14, the flush 7 and publishing the status 5 | 30% |
| Sending to peers and receiving from them | 26% |

So the cost is that of waking: 200 ticks, 100 heartbeats and 80 pulses each way in a second. Cheaper ticks could save a fifth at most. The aim needs fewer wake-ups. Three ways were then tried, in one run each on four cores of a crowded machine:

| Five idle writers | Cores |
|---|---|
| As built | 0.47 |
| `GOMAXPROCS=1`, so that no thread spins | 0.43 |
| Pulses every 120 ms, and keepalives every 450 | 0.42 |
| That, with ticks every 10 ms, heartbeats every 20 and a wait of 60 for a silent leader | 0.29 |

**None reaches 0.2,** and the one that comes nearest lengthens the save gap of a freeze, so none was kept. What is left is the heartbeats, on which that gap rests. They could slow down at rest only if a follower that gets a change began its wait for the leader then, which is a new rule for elections.

## The bill of an idle cluster

Three idle writers, a reader and a compactor made 9.4 requests a second, for $75 a month: 3 witnesses, 1.8 writes that only try a right, 0.5 segments, and 3.9 reads. The aim was $13, which is one write a second.

| Option | Verdict |
|---|---|
| Slow everything down, the archive too | A restore's two looks, 3 s apart, would miss a cluster that runs. It would need a longer look, and a mark in the witness that asks for one. |
| A restore knocks, and the writers poll for that | To plan a restore only reads. |
| Fewer checkpoints | They cost $2.50. Trimming goes by them, so they were left alone. |
| **Keep the archive's pace, and rest all else** | Chosen. It makes 3.1 requests a second, for $12. |

The archive is $6.50 of that, so the ten other kinds of write had to go down to one in two minutes. That is long for somebody who is looking for a fault, so a request for the status ends the rest. Probes and scrapes do not, or no real cluster would ever rest.
The price is that the first `status` after a rest shows trials that are up to two minutes old, and a compactor's is not hurried at all. `member safe-to-stop` at first went by such a status, and now waits for new trials, also when it asks a reader.
