# On separate machines

One machine hides real power loss, real partitions and the cost of the network. These runs used virtual machines of 4 or 8 cores,
joined by tunnels with a round trip of about 3 ms. The tunnels take up to half a core of each machine, and the machines' speeds
vary by up to a factor of two. Nodes used TLS. The bucket was `keelson bucket` on a machine of its own, or shared with the compactors.

## The gaps, beside etcd

Five voters on five machines, one learner, 2,000 changes/s from the same generator; 8 kills and then 8 freezes of the leader, 5 s
apart. Keelson was at 6125255. etcd 3.7.4 ran without TLS. A gap runs from the schedule of the last change that the old term saved
until the new term saves one, so it includes about one save before the fault.

| Median / worst, ms | Keelson | etcd, tuned | etcd, default |
|---|---|---|---|
| Kill | 48 / 51 | 393 / 410 | 1,142 / 1,359 |
| Freeze | 146 / 235 | 345 / 421 | 1,139 / 1,516 |

The last three freezes took 221 to 235 ms against 119 to 148 before them. We did not find out why; the adaptive timeout
may have learnt from a silence of its own. In those three the lead over tuned etcd is 1.5 times, and not 2.4.

## Thirty minutes at the customer's load

At 5b0312a: 5 writers, each sharing 8 cores with 12 readers and 10 more that came and went; 3 compactors; a million files; 300
changes/s with bursts of 3,000; and 2,000,000 points/s with queries, retention and rollups of 30 s windows.

There was **no election**. The engine held 1,999,999 points/s, a rollup was whole on a reader 9.5 s after its window (12.3 s at worst),
save p99 was 118 ms, and 8,292,509 answers were checked with none wrong. [failover.md](failover.md) uses this run's silences.

## An hour's soak

At 07a3d93, on one 8-core machine: 3 writers, 4 readers, 1,000 changes/s and 100,000 points/s, with 3 minutes' retention and the
default 15 minutes of horizon and grace. Everything is flat once those have filled. None of 18,201,571 answers was wrong.

| Minute | 5 | 15 | 30 | 45 | 60 |
|---|---|---|---|---|---|
| Writer's memory, MiB | 541 | 688 | 688 | 697 | 675 |
| Writer's disk, MiB | 195 | 283 | 286 | 287 | 286 |
| Reader's memory, MiB | 224 | 374 | 388 | 388 | 390 |
| Bucket, MiB | 959 | 2,663 | 3,257 | 3,221 | 3,231 |

## The design's scale

At 1c0d456: 7 writers in three zones, 50 million files, 10,000 changes/s, 12 compactors and 387 readers on 125 machines. We had
memory for no more readers. One bucket process cannot serve a terabyte in two minutes as S3 would, so checkpoint packs came through a
cache spread over each zone's machines; every reader still fetched the whole catalog over the network.

| Step | Result |
|---|---|
| Loading the catalog | 252,000 files/s, with seven handovers for CPU |
| 162 learners start at once | Readers ready in 58 s (median; 116 s at worst), at 3.5 to 3.9 GiB each |
| Steady, 151 readers | Save p50 18 ms, p99 87 ms; visible p99 132 ms on the worst reader; no election |
| 236 more join in 2 minutes | 221 became ready, in 31 s (median; 252 s at worst) |
| The leader's zone is cut off for 45 s, midway | A change was saved after 147 ms |
| The zone returns | Two more changes of leader, for CPU, one with a gap of 1.9 s |
| The whole 270 s | 9,988 changes/s saved, p99 2.4 s; 347 of 2.7 million gave up after 30 s; 4,134,123 answers checked, none wrong |

**It kept its promises and it did not keep its pace.** The zone came back behind the log, so its two writers and its readers all needed
the whole catalog again. The followers, with 4 cores each, were then sending up to 230 MB/s. About 30 of the 399 learners were gone at
the end, we believe for lack of memory: a reload holds two catalogs, and the machines had room for one. One delete took 104 s to show on
the reader that watched for it; we did not establish whether that reader was in the lost zone.

We changed two things afterwards, and **have not repeated the run**: the log's tail now covers two minutes at this rate, and a load has no
overall deadline. [learners.md](learners.md) has both, and the limit that remains.

## The promise check

Five writers on five machines, 60 readers and 3 compactors, under `verify remote` and, beside it, 2,000,000 points/s. In 340 s:

- power loss on one writer, on two, and on all five;
- a one-way partition, a partial one, and a three-way split with no majority;
- a disk held to 20 operations a second, with one clock 2 hours ahead and another 20 minutes behind;
- at the same time, 50 readers coming and going, the leader frozen for 12 s, and its successor paused 2 s in every 5;
- a writer's machine destroyed, and replaced by an empty one.

| Commit | Operations | Terms | Longest gap with a majority | Broken |
|---|---|---|---|---|
| 6125255 | 142,362 | 10 | 0.33 s | P4: 34 of 1,943 changes with no majority were answered "unknown", not refused |
| cf5f0fd | 142,826 | 11 | 0.33 s | The same, 19 of 1,944 |
| 0efccf9 | 142,775 | 7 | 0.20 s | None |
| 07ddd21 | 142,948 | 7 | 0.20 s | None |

A majority counts as up from 2 s after its processes start. In the last run the replacement machine came only after the load had ended;
it joined by itself. Ingest averaged 1.9 million points/s through the outages.

**The finding.** A follower and a former leader were alone together. Six seconds after that leader had stepped down, the follower took
it for alive again, passed it every change in its queue, and so could no longer refuse them. We blamed a late append, dropped those, and
the second run failed the same way. It was a heartbeat, about half a minute old. Its sender had closed that connection during the *previous*
partition, and the kernel had gone on retransmitting. The link proxies on one machine never do that, and the simulator's checks did not
ask for a refusal at that point. Now a pulse names the last term that its sender gave up, and a receiver closes a lane that has gone silent.
A review then found that a late snapshot hint still revived the leader. Filtering by kind of message had been the wrong depth twice; the
check is now where a leader is chosen.

## Questions that one machine leaves at level 5

1. Does feed C at the full rate still lose its leader? It once did ten times in three minutes, and only on separate machines. On one machine it now keeps it.
2. At 7 million series, are windows late because of the design or because of the machine? Five writers, their compactors, the bucket and the generator want
   more than 32 cores between them, and a writer of the design has 8 of its own.
3. Do 400 real readers keep pace beside seven writers of 100 million files, when 250 of them join as the leader's zone is cut off? They do not fit on one machine.

The first two need about 100 cores: seven writers, a bucket, a reader, compactors and a generator. The third needs about twice that.

### Feed C, and a first try at 7 million

At 8cf1e5d, with 8 cores and 28 GiB for each of seven writers, a bucket 35 ms away, rollups of one and two minutes, and 200 queries a second. Each figure is of one run.

Feed C kept its leader for four calm minutes. A crash, a freeze and a handover, each as a window fell due, then cost one term each. The minute was whole after 0.97 to 1.28 s, in calm and through the faults alike.
But the second tier took 3.8 to 4.1 s.

At 7 million series **the cluster collapsed**: in three minutes no window landed, there were seven unasked terms, and three quarters of the rate was saved. On one machine the same build had only been late. The loop was this:

1. A few posts are refused as the load begins. Their gateways send them again a second later, so they are saved behind later ones.
2. A fold took every such point for a possible duplicate. It kept them all in one slice, and then read their neighbours again, on one core.
3. Growing that slice copied gigabytes, and Go cannot interrupt a copy. So the collector stopped the process for 1 to 1.8 s, and the leader lost its term.
4. The fold's other tasks kept their cores while they waited. The budget counted 8 cores as busy when 3.5 were, and more posts were refused.

We had guessed that memory was the limit. It was not: the writers held 4 to 7 GiB. The next run asks whether the loop is gone, now that a late point is no doubt and a waiting task holds no core.

### 7 million, once disorder was cheap

The second try had no unasked term, but its windows were 43 to 79 s late. The set-up was now the limit. The generator sent 490 MB/s of plain text through one tunnel, so its health checks timed out and it sent posts twice.
Seven folding writers filled the one bucket machine's tunnel. From here on the gateways used gzip, and a proxy on each machine spread the data objects over three bucket machines. It delays each request by 40 ms, and by 300 at p99.

At c0a0ac5 the cluster then saved 7,000,080 points a second with a write p99 of 660 ms, and each of the three faults cost one term. The minute was whole after 1.8 to 3.1 s, and the second tier after 6.5 and 8.1 s.
The first window, before any sums were warm, took 3.9 and 14 s. No value was wrong.

### The design's fleet

At d59cb84, on 32 machines: seven writers in three zones, 100 million files, 10,000 changes a second, 12 compactors, and 404 readers of 512 MiB, 22 to a machine. Each readers' machine kept the checkpoint packs that it had
fetched, and still served them 40 ms late. No points were written. With all the readers the generator's machine was 70% busy, so the tails below may include some of its own wait.

| Step | Result |
|---|---|
| Loading the catalog | 335,000 files/s, with no change of leader. A writer then held 11 to 12 GiB, and one restarted in 13 s. |
| 150 readers start in 9 s | Ready in 0.6 to 3.6 s |
| 252 more join in 2 minutes | Ready in about 1.1 s, and 4.1 at worst, outside the zone that was cut off |
| The leader's zone is cut off for 45 s, midway | A save after 479 ms. Then p50 190 to 250 ms, and p99 0.7 to 1.7 s. |
| 231 start at once, during a second cut | Ready in 1.9 to 7.3 s. Another 21 never started, because our cache on their machine had run out of memory. |
| The whole 10 minutes, with three cuts | The rate held, no change was given up, no reader was lost or passed 492 MiB, and none of 8,785,729 answers was wrong. |

**The finding.** The zone came back from its cut of 45 s with no election. After 60 s, its readers had more changes to apply than they had memory for, so they asked writers for their listings.
For each, a writer unwound every change back to that reader's index, outside its budget of cores. That took four to five cores on every writer. Once it cost the leader its term, and once save p99 reached 3.3 s.
The last reader was current after 19 s in one run, and about 45 s in the other. On one machine we had blamed such elections on shared cores.

A reader that is far behind now skips to the newest checkpoint, and a writer unwinds only what was asked for, on a core of its budget. The next run asks whether that is enough, and what a lost zone costs
with the fleet and 7 million points a second at once.

### All of it at once

At 62b3ab5 the same fleet ran beside 7 million points a second, on the same seven writers, which peaked at 15 to 17 GiB. The leader's zone was cut off for 80 s, just as a minute fell due and while 252 readers joined.

| | Calm | While the zone was cut off | As it returned |
|---|---|---|---|
| The minute is whole after | 1.4 and 2.0 s | 5.9 s, and then 2.2 | 1.8 s |
| The second tier | 7.0 s | 6.4 s | |
| Save p50; p99, in rows of 10 s | 14 to 46; 50 to 470 ms | 0.4 to 0.9; 1.2 to 4.7 s | 0.3; 1.2 s |

The first save came 2.3 s after the cut, and the generator dropped 1,985 changes because 30,000 were already waiting. Four writers carried the full rate, with a write p99 of 3.2 s over the whole run. The return cost no election, listings kept a p99 of 0.66 s, and the zone's 134 readers were all current after 12 s.
No reader was lost or passed 451 MiB, and none of 7,998,609 listings and saves, and no rollup, was wrong.

Four things went badly:

- One term was lost before any points were sent, to a pause of 70 ms while the machines were being given new files.
- The returning writers refused writes for 25 s, and passed `/readyz` all the while. They are now unready until they have caught up.
- No reader of that zone was current for the first 8 s. Their reads of the checkpoint timed out. We suspect dead connections in our own proxy, and have not shown it.
- With 400 readers and no fault, save p99 was 0.25 to 1 s, and with 150 it was 50 to 170 ms. The generator's machine was 55% busy. We do not know how much of that wait is the cluster's.

### 7 million alone, beside the release

The folds have since been made cheaper. One machine still cannot hold this load, so the last run asks what they gained, and what the release does on the same machines.

At 69339f8 the minute was whole after 1.2 to 1.7 s in calm, and after 1.5, 3.1 and 1.5 s through a crash, a freeze and a handover. The second tier took 3.4 to 4.6 s, and 5.3 after the freeze.
So the cheaper folds about halved both tiers. The freeze is slow because the followers waited 0.9 s for that leader, which had asked for patience after its own pauses.

The release, which has no flag for memory, refused a sixth or more of all attempts from the first window on. That window was 130 s late, and no other was whole within six minutes. It went through 11 terms for the three faults.
We ran each build once, and not three times.

## Questions for the last run

The logs of those runs put most of the slow saves down to the generator and to the Go client, and both have been changed. The second tier's folds have been changed too. One machine cannot hold either load, so one more cluster asks:

1. How late are both tiers now at 7 million series, in calm and through each fault?
2. With 400 readers and 100 million files, what is the save p99 in calm and with a zone cut off, and how soon is the zone current again?

At 12ab31f the minute was whole after 1.0 to 1.6 s in calm, and after 1.9, 1.9 and 1.4 s through a crash, a freeze and a handover. The second tier took 2.7 s in calm and 3.7 after a fault, and its first window 5.1.

Our first try of the last two faults was spoiled by our own script, which took every former leader for the leader. It handed over twice, and then froze four of the seven writers for 12 s.
Both tiers were 16 to 18 s late, and no value was wrong. We repeated those two faults with the script corrected.

With 397 readers, save p99 was 29 to 138 ms in calm. With the leader's zone cut off it was 1.3 s in the 10 s of the failover, and then 202 to 304 ms. The return cost no election, and rows of 10 s cannot tell whether it took under 5 s.
One term was lost to silence a second after the writers started. None of 4,171,596 answers was wrong. [fleet-tails.md](fleet-tails.md) explains the earlier figures.

## Questions that one machine leaves at level 7

1. Do seven writers hold 10 million points and series a second through the loss of the leader's zone? One machine of 32 cores holds 7 million with five writers, and has no cores left for more.
2. What does a promotion lose when the link between the regions is a real one? On one machine that link is a proxy, which delays requests but has no congestion window and no dead connections.

### Ten million

The machines were as on [the page on performance](../docs/performance.md#ten-million-through-the-loss-of-a-zone), which has the figures of the last two runs. Each cut lasted 80 s.

| Run | Bucket | Outcome |
|---|---|---|
| At ec08c803 | One machine | The rate held in calm, with the minute 4 to 8 s late, and one term lost to a host that withheld 40% of the leader's cores. Through the cut, minutes were 25, 27 and 60 s late. For 30 s after the zone's return, only two thirds of the rate was saved. |
| At ec08c803 | Five machines | The rate held throughout. This is the page's first run. |
| At 448279c2 | Five machines | The same, with the reader on a machine of its own. This is the page's second run. |

I had guessed that one machine would do for the bucket, since only some writers fold now. **The cluster read seven times what it wrote:** 183 GB for 27 GB in seven minutes, or about 420 MB/s.
Folds, merges and the checks of merges each read the points again. One machine's tunnel dropped 130,000 packets at that rate. A store with one limit for reads and uploads must allow for this.

The second row's benchmark had not printed its totals 150 s after its last window, and I gave the machines back too soon to learn why. It was waiting either for its own checks, on a reader that shared its cores with three busy compactors,
or for every writer to be ready. So the third run polled each writer's `/readyz`. All seven passed within 5 s of the zone's return, and the benchmark ended on time. A small cluster in two network namespaces did the same within 18 s.

In the third run the first 20 s were slow: 1,896 attempts were refused while the writers' memory was new. Its few changes of the catalog did not go through the Go client, so those that were sent to the lost zone waited, and 87 were given up after 30 s.

The minute at the cut is the miss. It took 8 and 11 s, against 2 to 3 s for the next one on the same four writers.
At least one writer that folds ahead outlives any minority, but the logs do not show whether that one won the election. The four also took on the lost zone's points at that moment, and some posts were refused and came late.

### A real link

At 448279c2 the standby's last entry was of the second before the cut, or of that same second, in each of four cuts. The promotion lost the confirmed writes of 1.1 s, which is within what the proxy on one machine gives.
The mirror caught up after each cut of 8 s, and logged nothing about it. The standby's own bucket was on the mirror's machine, and took 35 ms for a write.

### The fleet's figures at 12ab31f

| 100 million files, 10,000 changes a second, 397 readers and no points | Measured | Target |
|---|---|---|
| Save p99 in calm, over each 10 s | 22 to 138 | |
| The leader's zone is cut off: the first save; the p99 of those 10 s | 593; **1,255** | p99 300 |
| Save p99 for the rest of the cut, while readers join | 202 to **304** | 300 |
| The zone returns after 70 s: its last reader is current | Within about 10 s | 5 s |
| Paged readers lost; their peak memory, MiB | 0; 440 | 0; 512 |
