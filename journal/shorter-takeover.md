# A shorter takeover, and a chain's jobs side by side

## The problem

Through a crash at two million series a window was whole after 503 to 751 ms, against a target of 450. [Nothing in that was computing](encoding-ahead.md#what-bounds-it). It was a row of waits: the election,
the slowest of twelve seals, a commit, the swap of the head, the slowest of twelve uploads, and the landing. The second tier then paid the last four again.

## What was built

1. **A candidate seals.** A node that has won its pre-vote is ending the term anyway, and a seal changes no object. If its seal is still on its way when it takes over, it sends another and takes the first answer.
2. **The new job opens beside the old one,** which can no longer land. The gate still waits for every seal, but no commit lies between them.
3. **A late window's slowest parts are sent again.** A large upload whose bytes had left got no copy for over a second. Now a part gets one once a third of its siblings have been answered sooner.
   A timer would double the load on a store that is slow for all, which [has been a collapse](trials.md) before. The siblings show that it is not.
4. **The hour's job opens with the minute's,** and uploads beside it. It lands one commit later, if a listing then shows what it has summed. That needs no new rule in the log, as one job for both would.

## What each gains

`go test ./internal/maintenance -run TimeOfATakeover -takeovers 300 -v` runs the real scheduler, fence and queue in simulated time. Its store takes 40 ms, or 300 at p99, and 49 ms more for each of twelve parts.
A commit takes 15 ms, and encoding 100. The times are from when the successor stands until the window has landed, so they lack the pre-vote and the reader. Two runs of one build differed by 2 ms at the median, and 32 at p90.

| ms | Median | p90 |
|---|---|---|
| Before | 466 | 668 |
| With only the candidate's seals | 408 | 584 |
| With only the job beside the old one | 438 | 612 |
| With only the copies of slow parts | 422 | 538 |
| **With all three** | **348** | **442** |

## On real processes

**The target of 450 ms is not shown.** One comparison was made, with two clusters of five writers on 32 cores, and a stopwatch in each step. Its host withheld cores throughout: the build from before got no window whole within 30 s, so its run says nothing,
and the new one waited for the host a quarter of the time. These are the new build's, at 1.96 million series with windows of 10 and 20 s.

| ms after the window is due, median | Nine crashes | Four freezes and four handovers |
|---|---|---|
| A follower misses the leader | 4 | 218 |
| The successor leads | 62 | 260 |
| Its seals are answered; its job is open | 148; 184 | 322; 362 |
| It has passed the gate | 269 | 482 |
| All parts are encoded | 393 | 678 |
| All are uploaded | 742 | 935 |
| The window is whole | 826 (428 to 1,763) | 1,030 for a freeze; 773 for a handover |
| The second tier is whole, in four of the crashes | 913 (870 to 1,376) | |

The steps up to the gate only wait, and are near the simulated ones. Encoding and uploading compute, and took twice as long as the store's delays explain. Whether the host accounts for all of that is not known.
The second tier followed the first by 145 to 550 ms. With 84,000 series on four cores, two crashes took 372 and 448 ms, and a second tier 613.

## What was tried and gained nothing

Each of these was built on top of all three, and run 300 times.

| ms | Median | p90 |
|---|---|---|
| A seal takes a 412 for its answer, and does not read the object to see whose it is | 346 | 460 |
| An early copy of the swap | 344 | 426 |
| 24 parts of half the size, of which the budget copies only twelve | 354 | 490 |
| Six parts, as if rows took half of their bytes. That would need a new format. | 322 | 454 |

## What was weighed and not built

- **Uploading before the gate.** The keys are in the log, so a successor would seal them all the same, and this would hide both the seals and the swap, or about 120 ms. But "no upload before the gate" is what
  lets a takeover do without a seal that the bucket denies, and both the simulator and the promises' checker assert it. It was not worth weakening them.
- **Sending every part twice at once.** By the store's distribution that takes the uploads from 239 ms to 136 on average, where the copies of the slowest give about 185. But it needs 16 Gbit/s for 50 ms, so it would win only on loopback.
- **Sealing as soon as the leader is missed.** One follower with a bad link would then fail a healthy leader's jobs.
- **Uploading to the old job's keys in place of sealing them.** Two requests with rows would go to one key, which [an erasure forbids](late-uploads.md).

## The second tier at seven million series

**This was not run on real processes, and the target of 1 s is not shown.** `BenchmarkFold/C` with 500 gateways takes these seconds of processor time, on a busy machine:

| | s | Of which |
|---|---|---|
| Encoding the minute, 195 MB | 2.3 | Mostly done ahead in calm, and not after a crash |
| Adding it to the hour | 1.6 | Snappy 30%, waiting for the sums' memory 18% |
| Encoding the hour, 221 MB | 2.7 | Snappy 43%, copying 17% |

On eight free cores that is 0.83 s through a crash, before the last upload of about 0.2 s. So the jobs side by side take away the hour's waits, and what is left is computing on one machine.
The two designs that have been tried on that are [handing the minute's parts up](encoding-ahead.md) and [a quicker Snappy](seven-million-series.md#what-failed-and-wrong-guesses). Left to try are adding the minute's sums without decoding them, and having the heirs encode a share of the stripes.
