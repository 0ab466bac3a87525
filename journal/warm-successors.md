# Warm successors, and folds by stripe

## The problem

A fold belonged to a term, so a new leader read the open window again. With two million series, a crash as a minute fell due made it 10 s late, and a freeze 17.
A fold that outgrew its memory was dropped whole. With seven million series, windows were 68 to 79 s late in calm, while most cores were idle.

## The floor

After the election a successor needs three calls to the bucket in series: the old job's seals beside the read of the head, the swap of the head, and the upload.
The fence needs that order. It also needs three commits. At 40 ms a call that is about 0.2 s, and more for 16 outputs, since the slowest of 16 calls counts.

## The design

**Every writer folds.** An election does not choose its winner by warmth, and a second one often picks another writer. With all of them warm, a handover needs no preference.
The prototype measured the cost as 0.2 cores a writer at two million series. Fewer standbys were not built or measured. Sums made at each flush were measured
before, and were worse.

**One tally has a partition for each stripe.** The other way was 64 separate tallies. Each would read the unmerged files again to settle a retry, so it was not built.
A tally starts with one partition and starts again by stripe at 32 MiB, since each stripe has its own pages for each field.

**Rows are encoded ahead,** in the delay between a window's end and its due time. On a busy machine, 280,000 rows took 120 to 570 ms to encode, and the job
then mostly took 40 to 80 ms to put them together.

**A due window is opened before any chore.** In fake time with calls of 40 ms, a chore took the term's first swap and the window landed after 174 ms. It now takes under 150.

## What failed

- **A job's record drops the tag if it takes every stripe.** The engine then took the fold of a striped table for another task's, and read the whole window.
  Every answer was right, so no model noticed. On 16 cores, with windows of 10 s, faults made feed A 1.1 to 3.9 s late and feed C 3.9 to 15.6 s.
  A trace of each step showed it. [Since the fix](figures.md#the-maintenance-gap) the medians of nine faults are 0.41 s on A and 0.81 on C, against targets of 0.3 and 1, and the release's 1.19 and 3.3.
- **A call that hangs now outlives its term.** It stopped its window in each later term, which the simulator found in 2 of 300 seeds. A job now does without such a fold.

## What came next

[The number of standbys](standbys.md) was measured later. [The work on seven million series](seven-million-series.md) shared the series among folds, and took the encoding ahead out again.

## Where feed A's milliseconds go

Feed A still missed its 300 ms through a fault, so each step of nine takeovers was traced, on a busy machine with 30 gateways.

| Step, in order | Range, ms | Why it cannot begin sooner |
|---|---|---|
| The election, after a handover or a crash | 35 to 107 | |
| Sealing the key of the old leader's job | 21 to 118 | A candidate that sealed and then lost would fail the job of a healthy leader. |
| Closing that job | 17 to 54 | If it were closed first and this leader died, nobody would seal it. |
| Opening the new job | 19 to 32 | One job at a time holds a window. |
| Swapping the head, while the rows are encoded | 32 to 251 | The head must name the new job. |
| The upload | 40 to 136 | It must follow the gate. |
| Landing | 16 to 32 | |

One wait was needless. An upload stood in line for the fence behind a later job's swap, although its own had ended. That added 60 and 203 ms to two of the nine, and is fixed.
On an idle machine, with the full feed and windows of 4 s, the median of 18 crashes went from 435 to 374 ms, and the worst from 698 to 584. The ranges overlap, and the new build also had [the changes for overload](rollups-under-overload.md).

The rest is the floor of this fence. A call to the bucket has a median of 40 ms but a mean of 58. Three of those, 43 ms for the bytes, three commits of 17 ms and an election of 50 come to about 320 ms before any reader has heard.
If a new job could open beside one of an earlier term, two commits would overlap the bucket's calls and save about 35 ms. That changes a rule of the log, and was not built.
