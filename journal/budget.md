# One budget for cores and memory

## The problem

A review by a model found that no code read the machine's memory. A writer had 22 fixed budgets that added up to 10.5 GiB, in a pod
that asked for 8, and five types counted them. A compactor under a limit of 512 MiB was killed before any merge landed, although one merge would have fitted.

The engine had four pools of cores, each of at least two, so a writer of two cores ran up to eight heavy tasks. A rewrite's reader asked no pool at all. Go's
traces showed the consensus loop ready to run and left waiting for up to 87 ms. With 2 million series, 16 moves of the lead brought 4 elections that nobody asked for.

## Memory

| Option | Why it lost or won |
|---|---|
| Scale each fixed budget by the limit | Simple, and it cannot deadlock. But every part must then be small enough for all to be full at once, so a node of 1 GiB could not take one large request. Not built. |
| One pool for all | A flood of queries takes what ingest needs, and jobs that hold the pool wait for each other's row groups. Not built. |
| A kept share for each part, and a commons to borrow from | Built. It needs three rules, below. |

- Work waits for memory only while it holds none. The steps of work that is under way (a long footer, a row group) have parts of their own, which always let one through. So nothing deadlocks, at the price of passing the room by one step.
- The first task that waits for the commons stops all later borrowing. Otherwise a stream of small writes would keep a large check out for ever.
- Connections may hold their memory for days, so nothing waits for them. What they hold comes off the commons.

The catalog is counted twice over: 64 bytes a file, and the live heap less what is reserved. The heap alone will not do. Under load,
tasks have reserved more than they yet use, so the difference shrinks and the room would grow just when it must not. The count alone misses `meta`, the writers' ids and an embedding database's own memory.

With no limit the room is 6 GiB, which gives each part about what it had. Taking the whole machine was rejected: `keelson dev` and the tests run many nodes on one.

Only the executor waits for the budget. The planner takes sizes from it, so the simulator sees no new wait and stays deterministic.

| On a busy machine, one run each | Before | After |
|---|---|---|
| A compactor with four merges of 120 MiB, under 512 MiB | Killed | Peaks at 331 MiB, and all four tables are merged |
| 100 queries of 172,800 rows at once, under 512 MiB | Not run | Peaks at 327 MiB; 10 are answered and 90 refused |

**Wrong guesses.** Every rewrite first reserved a pile of at least 16 MiB, three times over. On a small node that made each of them large, and the rewrite of one point waited behind a backlog.
A rollup first had a quarter of a pool that was a twelfth of the room, which is 7 MiB under a limit of 512 MiB. No window of 700,000 series was whole within a minute, in a run that also moved the lead six times.
With 35 MiB, and no moves, they were 5 to 9 s late.

## Cores

Go has no priorities, so consensus can be served first only by finding a thread idle. The options were:

| Option | Why it lost or won |
|---|---|
| Work gets the cores less one | A writer of two cores loses half of its capacity, and one sort of a merge's check stops ingest for seconds. Not built. |
| Work runs on threads of low priority | A stop of the world would wait for a thread that any other process can starve. Not built. |
| Work gets as many places as there are cores, and the runtime a few more threads | Built. The kernel soon runs a thread that has slept. |

One writer on two pinned cores took 1.4 million points a second of 1.4 million series for 25 s, on a busy machine. Of about 5,000 ticks:

| Threads | Ticks over 10 ms late | Over 20 ms | Cores used |
|---|---|---|---|
| 2 | 133 | 33 | 1.28 |
| 4 | 18 | 2 | 1.25 |
| 6 | 19 | 2 | 1.27 |
| 14 | 12 | 0 | 1.34 |

Twelve spare threads were built first. With three writers that shared four cores, a rollup of 900,000 fields then did not land in 110 s, since each leader in turn
called its processor sick. With eight threads each, in place of sixteen, it landed in under 59 s. The machine was busier in the first runs, so the threads may not be all of the cause.

Under a quota, spare threads let the process use its period up early, and the kernel then stops all of it. So work begins only while the whole process
has used under 85% of the quota. With a real quota of two cores, five threads and the load above, 1 of 178 periods was throttled.

**Refusing costs cores too.** At twice what fits, a writer that kept each body and then waited 0.7 s for a core spent its time on bodies that it went on to refuse.
A write is now refused at once if the first in line has waited 0.35 s, and gzip is undone only on a core. The gain of either was not measured alone.
The first benchmark sent all posts on one HTTP/2 connection. They then queued in the client, and a refusal took 10 s however the writer behaved.

**The long waits fall in collections.** In traces of four ticks that were over 35 ms late, 165 of 197 ms lay in the collector's marking, and the loop was runnable for nearly all of them.
The collector runs on every idle thread, so during a collection none is idle. More threads therefore do not help, and fewer collections do. One writer of two cores took 1.26 million points a second for 35 s on a quiet machine:

| Threads | Garbage allowed | Ticks over 20 ms late | Cores used | Peak memory, MiB |
|---|---|---|---|---|
| 5 | 128 MiB | 4 | 1.84 | 1,823 |
| 5 | 768 MiB | 0 and 2 | 1.72 and 1.79 | 2,212 and 2,264 |
| 14 | 128 MiB | 9 | 1.89 | 1,766 |
| 14 | 768 MiB | 4 and 6 | 1.78 and 1.82 | 2,278 and 2,099 |

Each was run three times, and the runs that are missing did not end within 85 s. A node now allows as much more garbage as its work holds, up to 640 MiB.

## Results

These ran on a quiet machine, three times each and in turn with 79c5c2f. Three writers had two cores each. Other changes, such as the archive, lie between the two builds too.

`keelson bench moves --realistic --feed C --writer-cores 2 --window 20s --trials 17 --pause 2500ms` ran twice side by side, before the change to the garbage:

| | 79c5c2f | With the budget |
|---|---|---|
| Unasked elections | 3 in 68 moves. One further run did not end, at terms 21 and 23. | 2 in 102 moves; the target is 0 |
| Points saved a second, of 1.96 million | 1.72 to 1.84 million | All |
| p99 of a write; of a change | 5.0 to 13.9 s; 0.6 to 1.1 s | 0.9 to 1.0 s; 0.15 to 0.2 s |
| The consensus loop's wait: p99.9; worst | Not measured | Under 40 ms; 80 to 250 ms |

In neither build did a window land while the lead moved that often. A new leader needs longer than 2.5 s to sum one.

`keelson bench overload --feed C` offered the leader twice what fitted, for 10 s:

| | Cores: 79c5c2f | Cores: now | 512 MiB: 79c5c2f | 512 MiB: now |
|---|---|---|---|---|
| What fits, million points a second | 3.1 to 3.5 | 2.7 to 3.0 | 2.2 to 3.7 | 2.1 to 2.3 |
| Saved, in percent of that | 88 to 97 | 90 to 102 | 92 to 152 | 83 to 113 |
| Slowest refusal, ms | 135 to 170 | 718 to 731 | 136 to 285 | 29 to 100 |
| Back to normal, s | 0 | 0 to 0.5 | 0 to 0.1 | Over 14 |
| Peak memory, MiB | 434 to 439 | 546 to 587 | 435 to 779 | 205 to 489 |
| Elections in three runs | 0 | 0 | 1 | 1 |

So the old build did not collapse under ingest alone, and its peak was about a seventh higher. Its fixed buffer happened to suit two cores.
Under 512 MiB, some posts were still refused or slow at half of the load. The likely cause was that checks of merges held the commons, and ingest kept only a tenth of the room. It now keeps a fifth.
The closing count of all points ended within its 20 s in only one run of each resource, and was right there.

The final build was then run three times by itself, with 34 moves 2 s apart. It had 1 unasked election in 102 moves, so the target is still missed. In each run 20 to 26 ticks were
over 40 ms late, and the worst was between 120 and 250 ms. Fewer collections did not remove that tail, and it was not traced on a quiet machine.

Under 512 MiB it saved 98 to 137% of the 1.2 to 2.1 million points a second that the search found to fit, and peaked at 199 MiB. Charging 200 bytes a line
had lowered what fits. In two runs of three, some post was still refused or slow 14 s after the overload, so the larger share was not the cure. The cause was not found.

## What a tester found

A tester (a model) overloaded small nodes, and found no loss. It did find four faults, which were fixed:

- A body that a writer could never hold got 429 for ever. It now gets 413, which makes Telegraf split it.
- Four times the text was too little for short lines of new series: one write of 30 MiB took a writer of 512 MiB to 576.
- A large query's answer was not counted, which took a reader of 256 MiB to 307. Counting it on every small node made one of 512 MiB refuse a query that fitted, so it is counted only where a large query has under 64 MiB.
- Status was green while a node refused most requests.

## A flood from an admitted caller

3,000 connections sent listings back to back to a leader of two cores. It lost its term in 2 of 6 runs of 79c5c2f, and in 4 of 6 with the turns. Traces showed three causes:

- The consensus loop waited 194 ms for the replica's lock, in line behind the listings. Reads now take no lock, but watches still do.
- As the flood began, over 700 goroutines were runnable. A connection must run to find that it has something to read, so no turn can come before that. Only polling the sockets outside of Go's scheduler would end this.
- The rest fell in collections.

The flood was tried again later, on a busy machine, with the followers and the sender on a third core. The leader lost its term in 2 runs of 4, and each run had one or two ticks that were 120 to 250 ms late. It is still a known issue.

A first version let a connection skip the scheduler's queue when a turn was free. On one core a turn was then always free, and the turns bounded nothing.

## Back to normal after an overload of memory

The writer was not slow to recover. Its metrics showed it full at half of the load that had fitted: 89 MB hold 18 posts, each for a whole pause between flushes. The search for what fits had run on the
burst of short pauses, and the overload had used that up. A writer now flushes once its gathered writes hold a fifth of their memory.

It also refused a write at once, often when half of it had arrived. Now a write first waits for a generous deposit, while it holds nothing. What it has not used goes back after 0.1 s.

| `bench overload --resource memory --feed C`, all on four busy cores | Saved, percent of what fits | Back to normal, s |
|---|---|---|
| Before | 40 | 15 |
| A wait of 0.25 s; the load itself then lacked cores | 80 and 50 | 11 and 13 |
| The same, with `--realistic` | 90 and 86 | 0.1 and 14.7 |
| A wait of 0.7 s and a larger deposit, with `--realistic` | 111 and 99 | 0.1 and 0.2 |
| The same under 256 MiB, with a bucket that answers at once | 100 | 11 |

The measure counts any post that takes twice as long as the slowest calm one, so a busy machine can fail it by itself. The last row may be that, or a real miss. No run was on an idle machine.
A saved write now takes about 0.9 s during an overload, since it has waited its turn.

On separate machines, calm writes were refused as a window fell due. The likely cause is that long tasks held every core. Keeping a core for writes would cost a small writer half of its rollups' speed.
So one write may run beyond the cores once none has been handed out for 50 ms. Going by the write's own wait instead overran the cores whenever writes queued. This was tested only in fake time.

## Three ways past a limit, and one false alarm

**Fields took the memory that was meant for series.** For 7 million series, a writer with no limit was given three eighths of its machine, which on 128 GiB lets one window take 3.6 GiB.
A field that one series has takes about 5 KB, since its sums, ends and fronts are each a page of 32 slots. So 11 MB of points, with 900,000 fields, took each leader in turn past 3 GiB.
The budget held, but it was the wrong one for that work. Fields past 512 MiB are now summed in passes, whatever the job may have. The folds' shared index was suspected too, and played no part.
Pages of one slot would have cured the cost itself, but they put a branch into the innermost loop of every rollup, and were not built.

**Garbage followed reservations.** In the same run the last collection found 235 MB alive, and no other had ended at 2.9 GB. The collector was allowed as much garbage as work had reserved. Past 640 MiB it now gets no more than is alive.
With both changes that rollup landed, and the leader peaked at 2,328 MiB. One of 4,000 names of 60 KB peaked at 2,295 MiB. Each is one run on three busy cores, and the two changes were not measured apart.

**The program outgrew its tenth.** A writer with a limit of 512 MiB once peaked at 526 on a crowded machine, and peaked at 496 and 500 on three cores. Go's runtime had 460 MiB, and the program's code had grown to 59, so nothing was left for a late collection.
At least 80 MiB now stay outside the runtime. That costs a node of 512 MiB 7% of its room, and one of 256 MiB 28%. A long job [still passed the limit](bugs/late-collection-under-a-long-job.md), until it met the brake at each turn.

Three other tests of memory failed in that same run, and the crowded machine was blamed. Their writers died at a cap on mapped memory. That build mapped 16 GiB to ask for huge pages, which the next one no longer did.

**One pause is no overload.** A writer sheds ingest when it has lost 18% of the last two seconds to pauses. A freeze counted in full, so a writer that woke with idle cores refused points for up to 3.4 s.
Leaving out the worst recent pause was tried first. But a long pause also erases the memory of the one before, so a writer that ran for 0.2 s in every 10 never shed. Counting 0.3 s of each pause at most failed too: the fault test of 2 s pauses in every 5 saw nothing shed.
Now a pause of over 0.3 s is left out if there was none in the 10 s before it, and all others count in full.

## Two suspicions that did not show

A reviewer (a model) suspected both of passing `--memory`. They ran on real writers of 256 MiB, on three crowded cores, after [the fixes for a flood](bugs/flood-passes-the-limit.md).

| Load | Peak, MiB |
|---|---|
| Two tiers of rollups over 990 fields, in four shapes: 1 to 6 tables, 10 to 2,500 series, 2 to 60 minutes | 196 to 233. With 2,500 series the second tier took 214 s. |
| For 40 s, 24 clients that hang up on large writes and queries, while the lead is moved 41 times under a rollup of 480,000 series | 238 and 240 |

An abandoned call of the engine keeps its reservation until it returns, and a write keeps its charge after its client has left. An embedding program's executor is charged only for what it reserves.
