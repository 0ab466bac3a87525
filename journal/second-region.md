# A standby in a second region

The loss of the bucket lost everything. A backup copies no data, and a copy by `rclone` under load restored 164 of 401 confirmed seconds. In a trial, a script copied a running cluster and was stopped at
ten random instants. With each segment after the objects that it makes live, all ten copies could be restored. In no order, one could. [The mirror](../docs/internals/mirror.md) is that rule, and what it took to keep it.

## What was weighed

| Question | Chosen | What lost, and why |
|---|---|---|
| What is the mirror? | A program with the two buckets | A fourth role, fed by the writers. The feed blanks retries and may be ahead of the archive, so it would have to read the archive anyway. It would also need certificates and a route between the regions. |
| Whose checkpoints? | The mirror's own | Copies of the cluster's. A leap must then make the state at one of those whole before its objects are deleted, and one comes only every 30 s. With its own, the mirror reads on to any index at which nothing is lacking. The simulator's grace of 200 ms would have starved the first design. |
| How are old checkpoints deleted beside a second mirror? | A generation in the ids | An age. A mirror that is paused for longer would build on packs that are gone. |
| How does the cluster learn the lag? | A report in the cluster's bucket | An entry in the log, which needs a credential and a route. Or the writers read the standby, which gives the first region keys to the second. |
| How is a busy archive fenced from 80 ms away? | A fence some keys ahead | A mark in the standby that every writer polls, with the same need for keys. Or a request in the old claim, which is one more state for every writer. The fence ahead changed no code of a writer. |
| What if a live file's object is lost? | The standby waits | To record it and go on was the first plan. But a bucket that is being emptied looks just like that. The standby would take a merge without its output, and then sweep the inputs, which were the last copy. |
| Which state does the sweep go by? | The one at the end of the standby's chain | An older one, which only a week of history would need |
| Where do adopted bytes go? | Under the file's id | The original's key, with a note of the new ETag. One key may stand for two live versions, and is used again, so a late DELETE could take a live file. |
| Does a promotion of a `--once` copy fence the original? | No | One rule for both. Then a drill with a backup would stop production. |

## What stays

- A mirror that is paused between reading an object and writing it can store that after the sweep which made a delete `erased`. The next pass takes it. To wait out the 15 minutes of a signature would delay every erasure for this.
- A plain commit of the last 0.4 s was lost in a planned move, [until every commit waited](bugs/move-loses-plain-commits.md).
- A lost point that was dated before the standby's last entry puts no window in doubt. Nothing in the standby shows it.
- An object is copied whole, through memory, since the store's client has no upload in parts.

## The lag, the pause and the first copy

The lag was 1.7 to 2.1 s, and 3.8 to 5.2 at p99, where the aims are 0.7 and 2. A round read segments, copied their objects and wrote a segment, and the next began only then. So a write waited for the rest of one round and all of the next, and each lasted as long as its slowest request.

| Design | Result |
|---|---|
| Copy ahead, while the loop takes all that has been read | Reasoned, and not built. Each round still waits for its newest object, which gives about 1.3 s. |
| Keep a state for each read, and end a segment at the last whose objects are there | Not built. Every rule of the loop would have had to deal with several states. |
| **A scout, which hands a read to the loop only once its objects are copied** | Chosen. The loop's rules are as they were. It gave 0.95 to 1.05 s, and 2.4 to 4.4 at p99, on a host that withheld up to a fifth of the cores. |

**That still misses both aims.** By reckoning, a read of the far archive takes 0.25 s, the slowest copy before a write 0.5, and the standby's segment 0.15. The p99 is probably the output of a merge, since the standby takes changes only in order.
A second request for each slow copy would shorten the middle term, and cost up to half as many requests again. To copy a merge's output before it lands needs a look at each reserved key. Neither was tried then. [A later page](standby-lag.md) has what followed.

A trace of a promotion's calls showed 7.3 s from the fence to the new claim. The check of the store took 1.6 s of that, and now comes before the fence. Catching up took 2.2 s, partly since the mirror's own segments were read four at a time, and they are now read ever wider.
The pause was then 8.9 and 9.1 s, and 18.5 s in the run that lost the most cores, against 9.6 to 10.3 on a quiet host before. So the gain is not shown cleanly. The restore's four readings of the bucket's records take 1.7 s more, and the new writers about 3 s to form.

The first copy used 25% of 10 Gbit/s with objects of 100 kB, and 47% with 40 MB, since it had room for 512 objects or 512 MiB. The room is now counted in quarters of a MiB, and a large object's last piece is no longer read first.
With 704 MiB that gave 93 and 75%. With 768 MiB, and the collector set as a mirror has it, it gave 77 and 79%. Each is one run on four crowded cores. More room would pass the 2 GiB, and only uploads in parts would need less.

## The simulator

`TestStandbys` runs one or two mirrors through a storm, with kills, pauses and faults of both buckets, a trimmed archive, a restore of the cluster, and promotions that are broken off. After each segment it
demands the objects of that state. After each delete, each change of the claim and one segment in twenty, it promotes a copy and compares the rows. Five bugs are planted for it.

## The move by hand

Writers could be started, with their directories, on a copy of their bucket. To make that safe they guessed whether the copy was recent and whole, recorded the move, and held back every change while a majority could still go back.
That took three more states in the epoch's machine, a search of the whole catalog, and a known issue. A promotion gives the same with evidence, and with no outage for the copying. So a directory now belongs to one place.

A new address of the same store takes `--same-store`. No test from the inside can replace that word: writers that all restart on a copy see each other at work there, just as on the store itself. One that has the flag gets the checks of its usual place.
