# A full bucket, and a store that caps versions

A tester (a model) found two limits of real stores that stop a cluster for good. The cap on versions has [since been cured](bugs/store-that-caps-versions.md). The full bucket is a known issue with a test that is expected to fail. `status` now names each, and the runbook's way out is tested on real processes.

## A bucket at its quota

Such a bucket refuses every PUT and allows deletes. The operator shortens a retention, and nothing is deleted, since three writes come first.

| Write | Why it cannot be left out |
|---|---|
| The gate before the expiry | It is how a leader learns that its log is not the latest. A cluster that a restore has ended, or whose disks were all rolled back, would expire by a policy that no longer holds, and then delete live files. |
| The gate before the collection | Alone it might go, since a tombstone's key is never live again in the same history. After a restore it can be. |
| The archive of the intent to delete | The archive must end in a state whose objects all exist. Otherwise a restore would list files that are gone. |

Reading the head in place of swapping it was weighed. A read proves nothing about the moment after it, and does not record the intent for a successor, so it is no fence.
A ballast object that a leader deletes to make room was weighed too. Ingest from every writer would take that room first, unless it were stopped for as long as the delete grace, and a store may count its quota only now and then.
That is a second mode of operation for a rare fault, where raising the quota or deleting a few old files by hand does the same.

It was weighed once more after the undo's deadline had become a promise, and that closes the last way. An order that the archive lacks cannot be undone, since an undo replays the archive, and so its grace must not run.
A full bucket takes no segment. In one history the shorter retention was meant, and the objects must go. In the other it was a slip, the quota is raised a day later, and the undo must find them. The writers see the same in both.
Only a new kind of order, which gives up its undo and the fence against a restore, could tell them apart. Nothing was built.

A ballast [has since been built, and undone](bugs/full-bucket-frees-nothing.md).

### A stated quota

With `--bucket-quota` the bucket never fills: the database's uploads stop at nine tenths, and the fence stays as it is. The count comes from listings. A total in the catalog would cost no request, but it would lack the objects
that wait for their deletion, which after a merge are as many bytes again, and the orphans. A listing is slow only for a large bucket, which is also slow to fill, so each writer lists for a twentieth of its time.
At first a burst could pass the quota between two listings. Each upload now adds to the last listing the files that the log has gained since, or this writer's own uploads if those are more.
An equal share of the free room for each writer was weighed instead. The writers' listings are not of one moment, so their shares could add up to nearly twice that room.
A cap on versions has no such cure, since no operator can keep the fixed keys from being rewritten.

### Making room with what no history needs

A leader may delete the segments from before the oldest checkpoint with no fence, so that was tried next, from outside. Three real writers ran on a store that counts bytes exactly, with a grace of 20 s. The quota was reached, the retention was shortened, and the store was given 96 KB of room. That is the size of the whole log, and so more than a leader could free.

| Ingest | What took the room | Expired objects left after 45 s |
|---|---|---|
| Goes on | 87 KB of new files, and 9 KB of log | 20 of 20 |
| Stopped | 74 KB of checkpoints, and 16 KB of log | 0 of 20 |

So the fence need not be weakened: a little room is enough, if nothing else takes it. But the room must last for a whole grace, which is 45 times as long by default, and the log is trimmed every minute or so, so little of it is ever spare. That leaves a ballast of unknown size, and a mode in which every writer and compactor holds its uploads. It was not built. The runbook now says to stop ingest.

The gate before an expiry could go, since the gate before the collection also stops a cluster that has ended. `TestRetentionGoesOnInAFullBucket` would then pass, as it looks only at the catalog. That would free no byte, so it was not done.

### Why no deletion without an upload is safe

The case `full-bucket-frees-nothing` takes no PUT until ten data objects are gone, so neither a ballast nor trimmed segments would pass it. Suppose that a leader deletes one of those objects.

1. A store cannot make a DELETE depend on another key, and the request may be held up for any time after the leader's last read.
2. Meanwhile the operator may raise the quota, and restore the cluster from the bucket alone.
3. The bucket has taken nothing since before the retention was shortened. So the restored state has the longer retention, lists the file, and finds its object.
4. The DELETE then arrives, and takes the object of a live file. That is the third of the failures that Keelson is built for.

So the bucket must change before the DELETE is sent, in a way that tells a restore which keys are doomed. The only change that it allows is another deletion. The writers could store marks in advance, and spell out an intent by deleting some of them.
That is the archive over again in a second format, which no released restore would read, and the order's undo would have to read it too. Nothing was built.
The first two steps hold for a retention that was set long ago as well, since a restore may go back to before it.

## A cap on the versions of a key

The witnesses, the ledger and the head are fixed keys, because the fence and the ledger rest on `If-Match` of one key. S3 cannot tie a write of one key to another, so moving to a new key needs a sealed hand-over that every release and every restore would have to follow.
The witnesses alone could move, but the head reaches the cap too, only later. A node could delete old versions, but the bucket's policy denies that to every node on purpose: those versions are the way back from a mistake.
The check at the start cannot find a cap of 10,000 without writing as often.

The store's error is often a bare 500, so the cause is inferred: rewrites of those keys have failed for 3 s, while a write of a new key has succeeded since. `status` used to say that no point could be written, which was false.

The head on numbered keys was weighed once more, and not built. `store-that-caps-versions` caps every key, so the ledger and each witness would have to move too, and a bare majority's safety rests on those.
A refusal at the start would not pass it either. It would also have to go by versioning and a missing right, since the cap cannot be seen, and so would refuse Amazon S3 under the shipped policy.
