# Short writes

**The problem.** At the customer's peak a write took 240 ms at the median and 600 at p99, and [computed for 4% of that](where-the-time-goes.md). It waits for a pause, a reservation, an upload, a commit, the archive's segment that is under way, and its own. The targets are 150 and 400 ms.
The pause was one for the whole writer, with a budget of files and refunds. So twenty small agents held a site's Telegraf to 2,600 lines a second, and 200 small tables waited for a pause that saved no file.

## What each step gains

Five builds ran side by side, three times, on six cores each of an otherwise idle machine: `keelson bench windows --realistic --writers 5 --feed A --window 10s`. They kept most of the machine busy, so all times are longer than for one cluster alone, and the p99s are noisy.

| Build | Median, ms | p99, ms | Writes to the bucket a second |
|---|---|---|---|
| Before | 275, 308, 346 | 623, 1,482, 1,784 | 86 to 109 |
| Three kinds of write, with even pauses | 269, 271, 275 | 701, 717, 720 | 93 to 98 |
| And early copies of flushes, as built | 270, 282, 286 | 666, 712, 862 | 104 to 105 |
| And of segments, which is not built in | 258, 271, 283 | 534, 714, 1,557 | 105 to 111 |
| That with `no_sync=true` | 161, 168, 168 | 398, 564, 618 | 97 to 101 |

Four builds then ran on eight cores each, with half the load and no compactor, for 20 s:

| Build | Median, ms | p99, ms | Writes to the bucket a second |
|---|---|---|---|
| Before | 183, 213, 231 | 487, 585, 715 | 98 to 112 |
| Three kinds of write | 243, 243, 257 | 625, 628, 692 | 87 to 88 |
| And early copies of flushes | 232, 234, 252 | 509, 534, 552 | 93 to 97 |
| And `no_sync=true` | 136, 140, 151 | 302, 321, 358 | 85 to 87 |

So **both targets are met only with `no_sync`**, which saves 100 ms. Copies take about 100 ms off the p99. The even pause is slower than the old one here, probably because so short a run spends the old burst of 200 files at pauses of 20 ms. A longer run was not made.

With 200 small tables that each get one write a second, on five writers (`keelson bench tenants --realistic`), three runs side by side on an idle machine gave:

| Build | Median, ms | p99, ms | Writes to the bucket a second |
|---|---|---|---|
| Before | 385 to 401 | 981 to 1,270 | 232 to 236 |
| Three kinds of write | 199 to 206 | 516 to 789 | 239 to 242 |
| And copies of segments | 185 to 193 | 484 to 540 | 246 to 249 |

Each write is one file in all three. The further 3% are probably segments of the archive, which now follow each other without a gap. Files so small get no copies. The site's Telegraf saves 7,900 lines a second.

## The pause

| Option | What was wrong with it |
|---|---|
| One pause of 100 ms | Reasoned: agents that each send ten small tables would cost five times the files. |
| A pause for each table | A write of several tables must wait for the last of them, or be saved in several changes. |
| A write waits only while another of its table is unanswered | Reasoned: at two writes a second, a table is idle half of the time, and costs two fifths more files. So a table counts as shared for 10 s. |
| **Three kinds of write, each with an even pause** | Chosen. It deleted the budget and its refunds. |

One small table with many senders now costs up to ten files a second on each writer, where it cost four, and waits 50 ms where it waited 125. From five small tables on, the pause is as it was.

## Early copies

On a store that takes 40 ms, and 300 at p99, in simulated time:

| A copy after | p99, ms | Requests for each upload |
|---|---|---|
| None | 293 | 1 |
| The usual time | 161 | 1.57 |
| Twice that | 149 | 1.44 |
| Three times that, as for a flush | 151 | 1.28 |

The test store's delays are independent, and Amazon's may not be. So copies are paid for by those that win, and all but cease if none does. A copy has the key of its original, so it leaves no object behind.

[To copy segments too](segment-copies.patch) takes one line. With it, 2 of the simulator's 300 seeds of standbys had a promotion take over its 15 s. Both were still making progress, and it was not shown whether the quicker chain or the new draw was the cause.
For a gain of about 13 ms it was left out.

## Segments that overlap

They were not built. They would save the wait for the segment that is under way, which is reckoned at 30 to 60 ms. But a segment names the checksum of the one before it. If its writer dies with the second stored and the first lost,
another writer fills the first key with other bytes, and every released reader takes the second for a fork. A restore would also put its fence into the gap, before a segment that exists. So it needs a new format, and a new rule in every reader of the chain.

Reserving a write's index ahead of time is not safe either. The index must be above every change that was answered before the write arrived.
