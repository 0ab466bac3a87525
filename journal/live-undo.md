# Undo on a live cluster

[The undo window](undo-window.md) has replaced this design.

## The problem

Ten seconds after a wrong delete its objects are all still in the bucket. Yet the only way back was `restore --undo`, which stops every writer for over 45 s.
A tester, which is a model acting as a customer's platform lead, named that as a reason not to buy.

[The redo](replay.md) already makes the right state: it replays to just before the mistake, and from there applies only what clients saved. What was left to decide is
how a running cluster moves to that state, when it may differ by millions of files, an entry holds 8 MiB, and writes keep coming.

## The design

The design was written here first, and a reviewing model challenged it before most of it was built. Four choices carry it.

**The log carries the redo's result, and not the redo.** One writer runs the same `state.Redo` as a restore. Applying an undo therefore reads nothing but the log, and a later replay passes it like any other entry.

**The catalog holds both histories, and hides one.** Files that differ are staged over many entries, with a mark. The switch changes which mark is hidden, so it costs the same for one file and for millions.
Readers get the marked records as ordinary edits and the mark in an ordinary patch. If the undo's lease ends first, ticks remove what was staged, so a failure needs no repair.

**The switch is a compare-and-swap.** It is refused if an entry has touched its tables since the redo ended. Nodes hold changes back for a moment so that it can win, but safety does not rest on that.

**Tombstones are revoked by a rule,** by table and index of burial. The few whose files do not return are buried a second time. To delete an object twice does no harm, so that needs no undoing either.

## Options that lost

These were argued, and not built.

| Option | Why not |
|---|---|
| One entry holds the whole difference | It ends at about 70,000 files. A wrong retention takes millions. |
| The entry names a state in the bucket, which every node loads | Applying would wait for the bucket, and 400 readers would load it at once. |
| Stage beside the catalog, and move the files at the switch | The switch would take about a second for each million files on every node, and send each reader 100 MB at once. |
| Stage under another table's name, and switch an alias | It copies the whole table for the smallest mistake. |
| Return the files in batches, in plain sight | A failure would leave half of each history, and a rollup would count both a merge and its inputs. |
| No drain: the switch itself adds the last writes to the new records | That is a second way to merge histories, inside the state machine. |
| The log refuses changes during the drain | A refusal is final for its id, so every client would see errors. |
| A collection skips the keys that are live | A file that returns and dies again would go by its first tombstone, before its new grace has ended. |

## The challenge

| Question | Answer |
|---|---|
| Can the switch win while a node ignores the drain? | It needs one round of the log with no change to its tables, and tries for 2 s, up to ten times. A frozen or cut-off node commits nothing. One that lags and keeps committing can make the undo give up, with nothing changed. |
| What of a write that is under way across the switch? | This found a gap. A write could leave out rows for the mistake after a refusal that no undo would name. It now asks again which deletes stand after that refusal. Points behind a wrong cutoff are refused aloud. |
| Does a later erasure stay hidden, and finish again? | Its pending delete comes in the same entry as the files, and its record of having finished is made void. It cannot finish while hidden files are left. |
| Does a later correction still win? | A file returns with its own index, and rows rank by the version that is stored with them. |
| Do cutoffs, frozen windows and `wholeUntil` go back, and no further? | They are the redo's, which began from the state before the mistake. The model of points checks all three after each undo. |
| Are page tokens, backups and the sweep safe? | A token pins its view, and the sweep counts hidden files as live. This found two gaps. The sweep may have condemned an object that lies beside a returning file, and a backup's hold may come after its objects were buried again. |
| Can revocation leak the objects of a later delete? | Those that do not return have their second tombstone before the switch. If the undo is given up they have two. |
| What does the redo cost a writer? | Its state shares every unchanged block with the writer's own. It reserves an estimate from the budget of memory, and runs on one goroutine, which the budget of cores does not count. Frozen tables get no jobs, so the leader is not judged by them. |
| Do retries keep their answers? | The memory of ids is never redone. The undo's own id is in the history of orders. |
| Does all that an undo needs last until the time that `history` shows? | A checkpoint outlives its successors by the grace. The model fails an undo that is called too late while it is still offered. The time goes by the present grace, so it is too late a time just after that was lengthened. |

## What failed

The first version passed 1,498 of 1,500 drawn histories, and the two others were faults of wording and of patience. It still had these bugs, which other checks found.

- **A refused entry changed the state.** A refused change counted as a touch, and a refused switch renewed the lease. Compactors are not sent refused entries, so their state differed until the undo was over.
  The simulator saw it, and the model did not, since it compared replicas only at the end. It now compares them at each refusal, and a refused touch is kept with the verdicts, which only writers hold.
- **A client's swap made the mistake last.** A testing model listed a file with the wrong delete pending, and committed its copy after the undo: 500 of 1,000 rows were lost. Only the redo checked that a swap names
  no delete too many. The state now does so for every file from before a switch, or from before a restore that left the history.
- **An undo switched unrelated tables.** A batch of ends is saved even if one is refused, and the redo took that one for a result that it had missed. `restore --undo` had the same fault, where it only cost work.
- **An adoption could double the files of a dropped table,** if it found them free before the undo and committed after it.
- **On a bucket that takes 450 ms, an undo took 141 s.** We blamed the drain, which waited for the archive to be written and read, and made it read the writer's own log. That shortened the wait of clients, and not the undo.
  The search for the archive's end was following a chain that grew as fast as it was read. With that bounded, the undo took 12.5 s. Each is one run on a busy machine. Commit a805c8da has the drain through the archive.
- **The model missed a planted bug** that deleted the objects of returned files, until its histories ended with a restart. The caches of queries had hidden the loss.

Eight bugs are planted now. The model finds seven, and the simulator finds the one that forgets an old leader's collection.

## Measurements

`keelson bench undo --realistic` ran a805c8da and c1b1e878 in turn, three times each, on an idle machine. [The page of figures](figures.md#undo) has the method. The later build has both changes for slow buckets.

| Files that return | The undo, s: drain through the archive | From the writer's log | The table's slowest save, ms: through the archive | From the writer's log |
|---|---|---|---|---|
| 1,000 | 4.3; 3.1; 3.9 | 3.2; 2.5; 2.8 | 372; 432; 588 | 68; 68; 78 |
| 100,000 | 6.2; 6.0; 5.6 | 5.4; 4.9; 4.2 | 275; 352; 613 | 79; 78; 90 |
| 1,000,000 | 16.1; 15.6; 15.7 | 14.5; 14.5; 12.9 | 1,167; 371; 382 | 79; 49; 61 |
| 1,000, after 20 s at 10,000 changes a second | 6.2; 6.5; 6.0 | 5.3; 4.4; 5.5 | 525; 756; 343 | 101; 75; 115 |

One run with 3 million files, on three cores of a busy machine, took 59 s. Its slowest save took 139 ms.

Neither end is near its floor. A small undo spends most of its time on calls to the bucket in series, to load a checkpoint and to search the archive twice. A large one stages one entry at a time.
Not measured: an undo at the end of a full grace at 10,000 changes a second, and the memory of a redo beside 100 million files.
