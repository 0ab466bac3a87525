# What a request and an idle writer cost

## One survey of a request

**The problem.** A profile of the catalog's ceiling had two walks by reflection at 12% of the leader's time. One found a request's unknown fields, and the other its memory. A third pass, over the bytes, ran before large requests were decoded.

| Option | Verdict |
|---|---|
| Skip both walks for a change that only adds files | Not built. It would miss a field that is added later. |
| Let the pass over the bytes find both, from a table of each message's fields | Chosen. |

`BenchmarkAcceptingABatch` decodes and checks a batch of 256 changes. On a crowded machine, three runs took 6.1, 6.2 and 7.5 µs a change before, and 2.2, 2.3 and 3.3 after. The ceiling itself was not measured again.

Connect passes nothing from a codec to an interceptor but the message, so the verdict travels in a field that no schema has. JSON is encoded again and then surveyed, which keeps one way of counting.

**Not built.** The node decodes each change a second time to choose its durability, at about 2% of the leader's time. To let the handler choose would be wrong on a writer that has no state yet. Applying beside the Raft loop, and ids in bulk, were not tried.

## An idle writer

Five idle writers took 0.64 cores together in one run on a crowded machine, where the aim is 0.2. Each was switched in about 4,800 times a second.

| Of their profile | Share |
|---|---|
| Go's scheduler, finding work and parking threads | 31% |
| The Raft loop, of which the tick is 14, the flush 7 and publishing the status 5 | 30% |
| Sending to peers and receiving from them | 26% |

So the cost is that of waking: 200 ticks, 100 heartbeats and 80 pulses each way in a second. Cheaper ticks could save a fifth at most. The aim needs fewer wake-ups, such as a tick that rides on the heartbeat and pulses that slow down while nothing changes. Neither was built.
