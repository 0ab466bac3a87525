# Admitting points by outcome

**The problem.** After an outage, 30 gateways sent their backlogs to a writer whose store took 300 kB a second. It had the memory and the cores, so it took all of them. No upload ended before its clients left, and each one that left
had its flush uploaded again. Nothing was saved. Three checks stood at the door, and each forecast one bottleneck: files, the wait for a core, and time lost to pauses. The last refused every write on a noisy host.

**The choice.** `room` bounds the unanswered bytes by what was lately confirmed. That case now saves all 30 batches in 18 s, of which the store needs 10.

| Option | What was wrong with it |
|---|---|
| Always hold at most what was confirmed in 2 s, as the queue of changes does | Reasoned: an idle writer has confirmed nothing, and would refuse a burst. So there is no bound until a write is slow. |
| Judge a write by its whole time | Reasoned: on slow disks every write takes over 2 s, and the room would shrink to one write. Only the flush and the wait for a core count. |
| Shrink to what was confirmed while a flush was overdue | Flushes that share a link end together, so that was often next to nothing, and a quiet sender lost 4 of 30 writes. A learned bound is now only halved. |
| Halve what the writer held | In a collapse that is the whole backlog: 141 writes timed out in place of 100. It halves at most the room. |
| Widen by a quick write's whole size | The first flushes on an empty link are all quick, and the room swung to 69 batches where 40 fit. It is a quarter now, or the rate that the write's own flush has shown. |
| Charge an overdue flush like any other | Uploads share a link equally, so one of 18 batches took 4.6 s behind ever new small ones. Counted twice, that was not seen in 100 runs. |
| A queue for each sender, served in turns | Not built. A sender that may hold four times the free room needs no queue and no wait. |
| Call a wait of 350 ms for a core slow | Half the latency under overload (below), but a burst that needs half a second would then shrink the room, and the next be refused in part. |
| Drop the check of files too | Six writes of 1,000 tables each are 80 kB, and arrive before any outcome. They all failed after 15 s, and at twice the store's limit 47 of 600 writes were late, at 1.34 requests a file. **So that check stays.** |

One writer on one core was offered twice what the benchmark found to fit. These are single runs on a crowded machine, where what fits varied from 2.5 to 3.1 million points a second.

| Build | Saved, in million points a second | Saved in, at p99 | Slowest refusal |
|---|---|---|---|
| Before | 2.6 | 1.6 s | 0.80 s |
| Slow from 350 ms | 3.1 | 0.8 s | 0.09 s |
| Slow from 1 s, as first chosen | 3.2 | 1.9 s | 0.09 s |

That choice was wrong. On an idle machine, a leader of two cores was offered twice what fits (`keelson bench overload --resource cores --feed C`), with the builds in turn:

| Build | Saved, of what fits | Refusals, p99 | Normal again after | Peak memory |
|---|---|---|---|---|
| b27aac5c (a third run passed the limit of 110 s) | 81%, 90% | 0.74, 0.73 s | 0.4, 0.3 s | 1.2, 1.3 GiB |
| The room judges cores too (b71a8818) | 78%, 55%, 92% | 2.1, 2.1, 2.0 s | 1.4, 15, 0.7 s | 1.9, 1.9, 2.3 GiB |

The slowest refusals match the 2 s that a write could wait for a core. So for a while the test of the cores' backlog was back, with its wait of 0.7 s, and the room judged only flushes. Commit b71a8818 has the design that lost.
With that test the same command saved 87 to 88% of what fits, with refusals of 0.72 s at p99, where b27aac5c saved 81 to 89%.

In simulated time, on a narrow store, two and ten times what fits get 96% of it or more saved, and none times out once the bound is learned.

## The room judges the cores after all

The design that lost had learned only from outcomes, so a flood had a second or more before anything was refused, and it gave up on a write that it had admitted. Three changes mend that.

| Change | Why |
|---|---|
| Each arrival looks at the oldest wait for a core. From 0.5 s on, the writer takes no more than it holds. | It needs no outcome and no timer. The same look finds a slow flush, which deleted two timers. |
| A write that is admitted waits for its core until its deadline. | Its body has been received, which is a third of its cost. Every refusal is now at the door. |
| A bound from the cores is forgotten after 2 s, and not 30. | A flood on the cores shows again at once, so nothing is gained by remembering it. With 30 s, the next burst of agents that are aligned to the clock would be refused in part. |

Both builds then ran side by side on 16 cores each of an idle machine, three times, with senders that hang up after 5 s, send again and run late. Those figures cannot be compared with the ones above.

| Build | What fits, million points a second | Saved, of that | Saved, million points a second | Refusals, p99 | Saved in, at p99 |
|---|---|---|---|---|---|
| With the test of the backlog | 3.7, 6.9, 7.1 | 141%, 67%, 59% | 5.2, 4.6, 4.2 | 0.80, 0.74, 0.73 s | 0.87, 0.88, 0.83 s |
| The room alone | 7.4, 7.1, 6.2 | 75%, 72%, 76% | 5.6, 5.1, 4.7 | 0.29, 0.03, 0.05 s | 1.9, 1.4, 1.5 s |

So about a tenth more is saved, and **the target of 90% is missed**. Three later runs on 12 cores saved 86 and 90% of 6.1 and 5.3 million, and in one the search for what fits ended far too soon. A profile of one writer of one core, which saved 93% on a busy machine, showed the core full: 34% for parsing, 25% for encoding, at least 14% for the checks of merges, and 2% for the bodies that it refused.
The search for what fits takes its best step of 3 s, which can end before the merges of those points are checked. That is the likely gap, and it was not proved. In simulated time, with no merges, 98% is saved at two and at five times what fits.

A sender has at most two writes for each core in the line for the cores. In simulated time, one that offers ten times its share then adds 13% to another's p99. Without that it went from 0.24 to 2.6 s.

## A fold that lags

Maintenance should come before ingest, and **no design for that is built in**. The leader's folds have two fifths of its cores under overload, whatever they need.
[One attempt](folds-before-ingest.patch) gave them four fifths while they lagged by a second, and a follower's two fifths from 5 s on. Writes then wait, so the room shrinks.

On one writer of a very busy machine it seemed to help: windows were whole 3 to 6 s after their last post, in place of 9 to 11. It then ran three times beside the build without it on an idle machine, with three writers of one core and 4.2 million points a second of feed C:

| Build | Posts saved in 10 s, at the median, of 3,000 | Windows whole in 100 s | Their lateness, s |
|---|---|---|---|
| Without | 2,090; 2,860; 2,990 | 0; 4; 5 | 9 to 29 |
| With | 1,430; 1,830; 2,160 | 1; 2; 2 | 9 to 67 |

So it cost a third of the points. A window is not whole before its last post, so that made the windows later too, and it was taken out again.

A second attempt gave the leader's folds six times their weight at all times, and changed nothing for followers. In one run of the same load it saved 2,040 posts in 10 s at the median, beside 3,010 without it.
Neither build made a second window whole in 90 s. By the profile's rates, summing and encoding that load in tiers of 10 and 20 s takes more than the leader's whole core, so this load cannot tell the designs apart. A lighter one was not run.

| Option | Why not |
|---|---|
| Refuse points while a rollup is late | A parked job or one unreadable file would stop all ingest. A share of the cores costs nothing unless the fold can use it. |
| The leader tells the others to refuse | A new leader with a cold fold lags for minutes, and would stop the writes of the whole cluster just after a failover. |

## A client that leaves

A write that had its place while its client was there undoes nothing, whenever it lands. So it need not be taken out of its flush. But a hang-up from before the place may be seen a little after it, so one that is seen within 1 s still has the flush built again.
Under overload clients leave after 5 s, and cost nothing. Once all have left, the upload is given up.

## A store that is slow whatever it is sent

At first any flush of over 2 s began the bound. A tester put a writer on a store whose calls took 1 to 3 s: it refused 137 of 233 steady writes and 95 of a burst of 100, where the last release had saved all.
One table that hung cost the others 34 of 100 writes in simulated time, when all agents sent at once.

So only a flush of over 4 s begins the bound, and none does while the writer holds less than it confirms in 2 s. A bound that an outage began is eased once it leaves time for under three writes at once, or a slow flush is overtaken.

| Option | What was wrong with it |
|---|---|
| Begin at 4 s, as chosen | A flood is taken for twice as long. At twice what a narrow store takes, 29 writes time out before the bound is learned, where none did. At ten times it is 200, where it was 100. The case above takes 29 s. Afterwards as much is saved as before. |
| End the bound only after a slow write that was alone in the least room | That passed in simulated time. On real processes the room stayed at about four writes, and over half were refused. |
| End it again every 30 s | Writes that each need 3 s of a narrow store look the same. Of 40 that fit, 29 were saved, against 37 if it never ends. With a wait of 2 minutes after a mistake it is 35. |
| Lift such a bound, as first chosen | One flush with few writes beside it at its start and its end passed for a far store, and let a flood of ten times in again: 204 more writes timed out. The room now goes by what it held on average, and a flush only has 4 s again. |
| Excuse only the flush that a later one as large has overtaken | With uploads of 0.1 to 3 s, the others still shrank the room, and 25 of 90 writes were refused. Now one such flush gives all of them 4 s, and none is refused in 20 seeds. Sizes are those of the files, since bytes of text say little. |
| Time a small request to the store | Not built. On a store with one queue it waits as long as the uploads do. |

## Ten times what fits

The benchmark had only ever offered twice what fits. At ten times, on an idle machine, a leader of one core **saved 2% of what fits**, and the lead moved. It was sent 2.5 GB of text a second.

| Cause | Evidence | Change | By itself |
|---|---|---|---|
| The check before the body took nothing, so many bodies were kept for each free place | Reasoned | A write has its place from its headers on, for 1 s. | **Nothing:** 1.8% beside 2.1%. That was the first guess, and it was not the limit. |
| Every refused body was read to its end, outside any budget | The profile had 21 to 29% there, and 5 to 6% in parsing. | That reading has a ration of 64 MiB a second for each core. Past it the connection is closed after the answer. | 24% saved in a run of 20 s, with 2% of the profile there |
| The line for memory was one queue | At twice what fits in 512 MiB, a sender of a twentieth had 94 of its 175 posts refused. | Each sender has one write in that line. This needs the early place. | In simulated time it has 20 of 20 saved, in place of 11. |

### What a refusal costs

That build still saved only 24 to 26%, and the cost of the bodies was blamed. **That guess was mostly wrong.** In a run on four cores that saved nothing, the writer's core was idle for half of the time.
The benchmark made each post's text anew for each attempt, 1.2 MB at 1,100 a second, and its own cores were full. Its senders now keep their posts as agents do, have send buffers of 128 KiB, and report how far behind they ran.
With that change alone, and none in the product, the same command saved 44%. It is a correction of the measurement, and no gain.

The writer's core was then full. At 1,400 refusals a second about a third of it went to them, which is 0.2 ms each, where a post that is saved takes 7 ms. Each needs a new connection, and nearly half of that cost is the kernel's.
To save 90% at ten times, a refusal could cost only 0.08 ms.

| Option | Outcome |
|---|---|
| Read no refused body once the ration is overdrawn | **Kept.** That reading was 4% of the profile, and spared under a tenth of the senders a new connection. Its gain was not timed by itself. |
| Accept connections in batches, every 25 ms | Built, and no gain: 45% beside 48%, in one run each on a busy machine. |
| Leave connections in the kernel's backlog, so that TCP pushes back | Reasoned: senders that keep their rate would wait there until they time out, and so would a light sender and the probes. |
| Answer 429 from the listener, before the HTTP server | Reasoned: that cannot be done under TLS, where the handshake costs more than all of the rest. |
| Drop refused bodies in the kernel, and keep the connection | Reasoned: again not under TLS, and on a real network 2.5 GB a second would still have to arrive. |

So **the target is missed at ten times on cores**, for senders that never slow down. [The manual](../docs/performance.md#overload) has the figures.

The memory's wait of 0.7 s stays. To let the room learn from it was weighed and not built: a flood's first half second would still need that limit, or its writes would wait until their clients had left.

## A lane for floods

A light sender had its place in the room, but shared the flood's flushes, its link and the node's queue. Its p99 rose from 0.2 s to over 4. A flood's writes are now gathered apart, and all of its tables take one turn in that queue.
That cures a store that limits requests. On a link it is not enough, since the flood's 2 s of uploads all run at once, and each gets as much as the light one.

These are single runs at twice what a link of 3 MB/s takes. The first two rows had three writers and 75 s on a crowded host, and the others one writer and 40 s.

| Design | Saved, of what fits | Timed out | The light sender, ms |
|---|---|---|---|
| Before | 84% (at ten times; at twice, the search for what fits went wrong) | 268 | Median 1,415, p99 4,348 |
| Fewer and larger flushes: pause for half the age of the oldest upload (`75b5e108`) | 72% | 654 | Median 226, p99 602 |
| The same, with one writer | 69% | 571 | |
| A lane for the uploads, which widens with each that is quick | 79% | 463 | Its flush took 80 to 400 |
| Small files do not widen it, a backed-up lane begins the bound at 2 s, and a flood's overdue flush is not charged twice | 95% | 12 | Its flush took about 90 after the first 7 s, and 50 in calm |

The pauses passed their test in simulated time and were committed. A trace of real processes then showed the link idle through each pause, while the room was full. The three changes of the last row were not run apart.

A lane can also hold back what the store would have taken. Each of these was found in simulated time, and has a test.

| Store | What the lane did | Change |
|---|---|---|
| It limits each request, so large uploads are slow however few run | 241 of 750 writes were saved. | The lane narrows only while light uploads are a quarter slower than in calm. |
| It turns slow for all, to 1 to 3 s | 166 of 600 were refused. | The lane opens if an upload takes 1 s and no light one has ended beside it. |
| It turns slow for all, to 0.6 to 0.9 s | 28 of 360 were refused, now and then. | A queue at the lane begins a bound only if a light upload was quick meanwhile. |
| It turns slow by chance, to 0.1 to 3 s | Up to 160 of 600 were refused, with 9 of 30 seeds. | **Open,** though rarer now. To open the lane sooner made it 3 of 30, but let a flood's whole onset onto a narrow link. |

## The first burst after an outage

An outage looks like a narrow store, and leaves the room at its least. Only a write that is saved tells them apart, so a burst that came at once had 59 of 60 writes refused.
To lift the bound after a quiet time would let a backlog into a narrow store again. Now the burst waits for the outcomes of its first writes, for 0.7 s at most, and all 60 are saved.

## What is left

- A flood that meets a writer with no bound is taken for its first 4 s, or 2 s beside a light sender. At ten times what a narrow store takes, those 200 writes time out.
- A flood's first 0.25 s of flushes do not keep to the lane. At ten times that is seconds of the link, and slows the others for as long.
- The check of files is a second rule, and memory has a wait of its own. The package has grown, where it was meant to shrink.
- Ingest did not give way to a fold that lags, [as it now does](rollups-before-ingest.md).
- A store on which every upload takes over 4 s, however small, keeps the room at its least: 64 KiB and one large write.
- In 512 MiB, runs of five minutes saved only 43 and 51% of what fits, where shorter ones on more cores had saved all. The cause is not known. It does not seem to be the lane: side by side on two cores each, the builds without and with it saved 0.56 and 0.60 million points a second, in one run of 40 s.
