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

To copy segments too was tried, with an eager store. With it, 2 of the simulator's 300 seeds of standbys had a promotion take over its 15 s. Both were still making progress, and it was not shown whether the quicker chain or the new draw was the cause.
For a gain of about 13 ms it was left out, and the second offer below has replaced it.

## Segments that overlap

A write waits for the segment that is under way and then for its own. The first of those is more likely than not one of the slow writes, since those fill most of the time.
A small model drew 50 commits a second on a store that takes 40 ms, and 300 at p99. Only the chosen design was then built.

| The wait for the archive, in the model | Median; p99, ms | Writes a second | What is wrong with it |
|---|---|---|---|
| One segment at a time | 89; 517 | 16 | |
| The same bytes again after 45 ms | 69; 205 | 29 | The copy brings no later entry. |
| Up to four keys at once, confirmed in order | 84; 546 | 24 | It gains nothing, since all wait for the slowest. |
| That with copies | 60; 182 | 57 | It needs a new format too. |
| Up to four keys, each with all since the last that is known, confirmed in any order | 43; 118 | 36 | Holes become normal, so a lost segment looks like one. A fence must take four keys, and every reader of the chain needs a new rule. |
| **A second, longer offer for the same key** | **51; 188** | 39 | Chosen |
| A third offer too | 46; 151 | 51 | 5 ms for a third more writes |

The wrong guess had been that overlap means several keys. The bucket takes one offer for a key and refuses the other, so the chain, its format and its readers are unchanged, and there can be no hole. A lone writer makes no second offer.

Three runs on an idle machine, with `keelson bench windows --realistic --writers 5 --feed A --files 0 --rate 20 --window 15s --windows 1` on 16 cores, gave:

| Build | Median, ms | p99, ms | Writes to the bucket a second |
|---|---|---|---|
| Before | 235, 243, 247 | 534, 627, 643 | 95 to 97 |
| With the second offer, as built | 199, 206, 208 | 403, 439, 443 | 124 to 127 |
| And a pause of 40 ms in place of 100 | 163, 166, 170 | 390, 396, 397 | 210 to 212 |

The last two ran side by side. So the offer takes 37 ms off the median and 190 off the p99, for 30 more writes a second, or about $390 a month at this load.

**Both targets are still missed.** The phases below are reckoned from these runs and the model, and were not timed one by one:

| Phase | Typical ms | What bounds it |
|---|---|---|
| The pause | 50 | The bill. The shorter pause meets the p99, but costs 85 more writes and 450 more reads a second, and was left out. |
| Reserve; commit | 18 each | A round trip, a sync, and the rest of the sync that is under way |
| Parse and encode | 10 | |
| The upload | 45 | The bucket |
| The archive | 55 | The bucket |

Even with no pause, that is 146 ms. A median of 150 therefore needs one of the two writes to the bucket to go, which is what `no_sync` does.

Reserving a write's index ahead of time is not safe. The index must be above every change that was answered before the write arrived.
