# What a replica pays for a change

The aim was 64,000 changes/s on 63 learners and 5 writers that share 32 cores, with a visible p99 of 50 ms. 16,000 gave 76 ms.
Every node applies every change, so the machine allows a learner about 5 µs for each, everything included.

Unless a figure is said to be from a quiet machine, it is CPU time from `perf record`, on 32 cores that other work kept at a load
average of 80 to 200. Variants ran at the same moment, and only those are compared. The workload is
`keelson bench --writers 3 --readers 4 --batch --small-readers --rate N steady`, built with 270 probes a second, so that each
reader gets as many as in a fleet of 60.

## Where it went

The first profile used the full 4,000 probes a second on 4 readers, and blamed listings. With a fleet's share of them:

| A reader at | Applying | Go's monitor thread | In all |
|---|---|---|---|
| 16,000 changes/s | 6.5 to 6.9 µs a change, over a third of it on ids | 0.7 to 1.0 µs | 10.4 to 11.6 µs |
| 2,000 changes/s | 15 µs, with cold caches | 11 µs | 63 µs, or 0.13 core |

At the low rate a reader mostly pays for waking up: a third of its time is in system calls.

## Learners do not judge

A learner looked up and stored two ids for every change, to reach a verdict that its source had reached already.

Writers now note which entries were void: refused, expired, or a second copy. A feed sends those with no data, which was already a
valid entry. What is left passed every check against the writer's memory, so it passes against any part of that memory. A learner
therefore runs the same code, with a floor below which it keeps no ids.

| | Before | After (cbb7609) |
|---|---|---|
| A reader's apply, two runs | 6.85, 6.51 µs | 4.67, 4.05 µs |
| A reader in all | 11.6, 10.4 µs | 9.5, 8.0 µs |
| A writer's apply | 6.8, 6.7 µs | 7.5, 6.9 µs |
| A reader's resident memory, 30 s after 10 million files were added | 1,028 MiB | 770 MiB |

Not validating again (ff9785a) took a further 15%: 2.56 to 2.76 µs before and 2.18 to 2.32 after, in four runs of one process that
feeds 12 replicas in turn. The price is that a learner trusts its writer, and no longer accepts any data whatever.

Three things had to keep working.

- **A writer that has just restarted** holds log entries from before its snapshot, which it never applied. A list of verdicts beside
  the log would lack them, and learners would be sent to load a snapshot. The id memory cannot give them either, since a leader's own
  intents spend ids and have none. So the void indexes of the last 2 million entries are part of a writer's state.
- **A backup from a reader** may be all that survives. A restore moves the horizon to the present, which covers forgotten ids except
  those from a clock that runs fast. A retry of one would have added its file twice. So a learner keeps the ids that are over 500 ms
  ahead, and a restore moves the horizon past that floor. Recording only the newest id was simpler, but one fast client would then
  have stopped a restored cluster for minutes.
- **Audit** compares one hash on all members, and a second, of ids and verdicts, on writers. What is lost is that 400 learners no longer
  reach each verdict for themselves; the writers still do.

The property test, the fuzzer and the simulator compare learners with writers. Leaving second copies out of the void entries fails
the first two, and ignoring the floor fails `TestRestoreFromALearnerAppliesNothingTwice`.

## Swaps and expiries

Each removed file was searched for twice from the root: once to check the change, and once to make it. They come in the order of a
listing, so the map now tries the slots behind its last four finds first (86b79bc).

| On each writer, two runs | Before | After |
|---|---|---|
| Finding and deleting the 20,000 files of a swap | 15.9, 18.2 ms | 8.5, 9.1 ms |
| Landing the expiry of 400,000 files | 504, 502 ms | 315, 312 ms |

`BenchmarkCatalog/Swap20000` shows no gain (25.7 against 25.1 ms), because its files alternate with others that stay.

## Pacing

A feed sent at most every 1.5 ms, whatever the load. It now waits 40 µs longer for each entry of its last batch, and at most 10 ms
longer (2ceb0e6). On the busy machine this showed nothing, because saves took seconds and the batches were large anyway. On a machine
of its own, with 5 writers and 63 learners, three alternating runs gave this visible p99 on the worst reader, in ms:

| Changes/s | Fixed pace (a955ac6) | Growing pace (84a5b40) |
|---|---|---|
| 16,000 | 148, 50, 31 | 46, 23, 22 |
| 24,000 | not reached, 104, 73 | 251, 40, 49 |
| 32,000 | not reached twice, 287 | 921, 101, 65 |

The runs differ widely, but each pair agrees where both have a figure, and the machine used about 2 cores less.

## Tried, and not kept

| Idea | Result |
|---|---|
| Merging a tail by galloping, and searching a block before its tail | 2.16 to 2.32 µs against 2.18 to 2.32; the swap 35.8 ms against 32.0 |
| A tenth of the heap as garbage, not a fifth | Writers at 1,038 MiB against 1,060, for 0.94 cores against 0.65 on the leader |
| Applying a batch as one edit of the map | Not built. Apply costs 3.5, 2.8, 2.4 and 2.3 µs in batches of 4, 32, 128 and 640, so little is left to share |
| Feeding slowly, and at once when a listing waits for an index | Not built. It would speed up only the kind of read that the benchmark makes |

**The wrong guess** was that the search in a repack mattered, because it showed in the profile. Removing most of its comparisons
changed nothing, so its time is probably that of first touching the block.

## What bounds each target

- **64,000 changes/s is missed: 24,000 held in two runs of three.** Learners are no longer the first bound. With only 4 readers the
  quiet machine still stops at 32,000 (51 ms) and gives 276 ms at 48,000, with half its cores idle. That is the write path or the
  generator, and the two were not told apart. The leader's one loop spends about 9 µs on a change here, two thirds of it applying, and
  the generator over 50 µs. Behind that, 63 learners at 4 µs would still need 16 cores for applying alone.
- **A visible p99 of 10 ms at 2,000 changes/s** owes nothing to this work. Quiet runs gave 13.8 ms and later 8.5, with 60 readers, and 8.7
  with one. The floor is the save, 5 to 6 ms at p99, then the feed's pace, the listing and 1 ms of the generator's lag.
- **No save delayed over 50 ms** was missed on the quiet machine before the last change: 59 ms for a swap, at worst 66, and 77 for an
  expiry. That change saves about 8 ms of a swap, so expect a narrow miss. A swap is one atomic entry, and every later save waits for it
  to be written and applied. A step of an expiry takes 3 ms to apply, so its 77 ms has another cause, which was not found.
- **1 GiB at 10 million files** holds for readers, at 770 to 778 MiB. Writers take 1,060 MiB with a horizon of 30 s, and 1,230 to 1,380
  while they remember the ids of a bulk load. They also hold the log's tail, and 57 bytes for each change within the horizon.
