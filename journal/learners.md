# Readers outside Raft's configuration

## The problem

The baseline made every reader a learner of the Raft library. The leader then sends each entry and each commit notice to every
reader, every join is a configuration change, and every reader's freshness check is a heartbeat to all the others. With 60
readers and 2,000 changes/s the leader used 4 cores and wrote 26 MiB/s, against 1.4 cores and 2.2 MiB/s afterwards.

## The two designs

**Library learners** are commit 63e505a. They were removed in 51be33e.

**The pulled log.** Readers and compactors stay committed members, added and removed in batches by ordinary entries. Each loads a
checkpoint from the bucket and subscribes to a follower. The follower keeps only a place in its log for each, and tells the other
writers once a second whom it feeds. A reader's staleness bound is its follower's bound plus the time since it asked.

On one 32-core machine, with 5 writers, 300 changes/s and one run each:

| Readers | Design | Save p99 | Visible p99, worst reader | Leader's cores | Leader's MiB/s |
|---|---|---|---|---|---|
| 60 | Library | 8.3 ms | 12.4 ms | 4.68 | 5.2 |
| 60 | Pulled | 5.1 ms | 7.4 ms | 0.67 | 0.39 |
| 400 | Library | did not get past reader 222 in 105 s | | | |
| 400 | Pulled | 11.7 ms | 48 ms | 0.63 | 0.40 |
| 1,000 | Pulled | 84 ms | 469 ms | 0.38 | 0.56 |

At 400 and 1,000 that machine is full, so we repeated it with each writer on a 4-core machine of its own and the readers on 110
more. It had TLS, a round trip of about 3 ms, 2,000 changes/s, and 24 s for each step.

| Readers | Design | Save p99 | Visible p99, worst reader | Leader's cores | Leader's MiB/s | A follower's MiB/s |
|---|---|---|---|---|---|---|
| 60 | Library | 269 ms | 468 ms | 1.31 | 25.3 | 0.6 |
| 60 | Pulled | 14 ms | 21 ms | 1.17 | 2.5 | 3 to 8 |
| 400 | Library | admitted about 180; saved nothing in 40 s | | 1.60 | 23.0 | 0.2 |
| 400 | Pulled | 30 ms | 46 ms | 1.09 | 3.8 | 28 to 35 |
| 1,000 | Library | the same | | 1.56 | 14.2 | 0.3 |
| 1,000 | Pulled | 82 ms | 289 ms | 1.01 | 2.6 | 68 to 77 |

The leader's bytes here are all that the process wrote in 12 s, its disk and checkpoints included. We did not find out why the
middle figure is higher; on one machine they rose 3% from 60 to 400.

## What we did not expect

**The leader does not feel the readers, but saves do.** They went from 14 to 82 ms while the leader's work stayed flat. A save needs
two followers' acknowledgements, and we believe that those queue behind the feeds on the followers' links; we did not prove it. A
feed is about 150 bytes a change, so followers together send 150 bytes × changes × readers. That is where this design stops: at
10,000 changes/s and 400 readers, 100 MB/s from each of six followers. Readers feeding readers, or compressing each batch once for
all feeds, would move it. We built neither.

**The log's tail must be measured in time.** It was 400,000 entries, which is 40 s at 10,000 changes/s. A zone that was cut off for
45 s came back behind the log, and its readers each loaded 50 million files again while they still served the old copy. Some ran out
of memory. The tail now stretches to two minutes, up to 1.2 million entries. A longer outage at that rate still needs twice the memory
for a moment. Reusing the blocks that a reader already holds would remove that; it is not built.

**A deadline on a whole load is a trap.** We gave a checkpoint one minute, to get away from a throttled bucket. With 162 learners
starting at once a load took just about that. Only each request has a deadline now.

**Asking for the fleet's status.** A first version sent every member's report to a learner whose status page was open. The server
already asked the leader on demand, which was simpler, so it was removed before it landed.
