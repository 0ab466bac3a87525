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

The slowest refusals match the 2 s that a write could wait for a core. **So the test of the cores' backlog is back, with its wait of 0.7 s,** and the room judges only flushes. Commit b71a8818 has the design that lost. Calling 350 ms slow was not tried on the idle machine.

In simulated time, on a narrow store, two and ten times what fits get 96% of it or more saved, and none times out once the bound is learned.

## A client that leaves

A write that had its place while its client was there undoes nothing, whenever it lands. So it need not be taken out of its flush. But a hang-up from before the place may be seen a little after it, so one that is seen within 1 s still has the flush built again.
Under overload clients leave after 5 s, and cost nothing. Once all have left, the upload is given up.

## A store that is slow whatever it is sent

At first any flush of over 2 s began the bound. A tester put a writer on a store whose calls took 1 to 3 s: it refused 137 of 233 steady writes and 95 of a burst of 100, where the last release had saved all.
One table that hung cost the others 34 of 100 writes in simulated time, when all agents sent at once.

So only a flush of over 4 s begins the bound, and none does while the writer holds less than it confirms in 2 s. A bound that an outage began ends once it leaves time for under three writes at once.

| Option | What was wrong with it |
|---|---|
| Begin at 4 s, as chosen | A flood is taken for twice as long. At twice what a narrow store takes, 29 writes time out before the bound is learned, where none did. At ten times it is 200, where it was 100. The case above takes 29 s. Afterwards as much is saved as before. |
| End the bound only after a slow write that was alone in the least room | That passed in simulated time. On real processes the room stayed at about four writes, and over half were refused. |
| End it again every 30 s | Writes that each need 3 s of a narrow store look the same. Of 40 that fit, 29 were saved, against 37 if it never ends. With a wait of 2 minutes after a mistake it is 35. |
| Excuse a slow flush that a later one as large has overtaken | With uploads of 0.1 to 3 s, refusals fell from 23 of 60 to 2. But bytes of text say little of a file's size, so a flood could be excused by another sender's flushes. That was reasoned, and not tried. |
| Time a small request to the store | Not built. On a store with one queue it waits as long as the uploads do. |

## What is left

- A flood that meets a writer with no bound is taken for its first 4 s. At ten times what a narrow store takes, those 200 writes time out.
- Senders share the room, and not the line for a core or the link. So a flood still slows the others.
- A store on which every upload takes over 4 s, however small, keeps the room at its least: 64 KiB and one large write.
- With uploads of 0.1 to 3 s, the bound from an outage stayed in 3 of 12 simulated runs. That is a known issue.
- An outage looks like a narrow store. So the first burst after one of over 4 s is refused in part: 20 of 100 writes in one run, and none of the next burst.
