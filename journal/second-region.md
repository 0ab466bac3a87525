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
- A plain commit of the last 0.4 s is lost in a planned move, as it is in a restore with no survivor. Writes of points and orders wait for the archive, and so are not.
- A lost point that was dated before the standby's last entry puts no window in doubt. Nothing in the standby shows it.
- The lag is 1.9 s, and the aim was 0.7. A round reads segments, copies their objects and then writes a segment, and the next begins only then. So a write waits for the rest of one round and all of the next, and each lasts as long as its slowest request.
  To copy the next round's objects meanwhile, and to send a slow request again, has not been tried. [The figures](../docs/performance.md#a-standby) are of 69e6df68.
- An object is copied whole, through memory, since the store's client has no upload in parts.

## The simulator

`TestStandbys` runs one or two mirrors through a storm, with kills, pauses and faults of both buckets, a trimmed archive, a restore of the cluster, and promotions that are broken off. After each segment it
demands the objects of that state. After each delete, each change of the claim and one segment in twenty, it promotes a copy and compares the rows. Five bugs are planted for it.

## The move by hand

Writers could be started, with their directories, on a copy of their bucket. To make that safe they guessed whether the copy was recent and whole, recorded the move, and held back every change while a majority could still go back.
That took three more states in the epoch's machine, a search of the whole catalog, and a known issue. A promotion gives the same with evidence, and with no outage for the copying. So a directory now belongs to one place.

A new address of the same store takes `--same-store`. No test from the inside can replace that word: writers that all restart on a copy see each other at work there, just as on the store itself. One that has the flag gets the checks of its usual place.
