# Restoring a cluster

Taking back, and the fates of objects, have since given way to [a replay](replay.md).

After a majority of the disks is lost, the bucket holds a checkpoint, a fence from a later time, and objects that the checkpoint
does not know. Readers hold a newer state than either, and clients hold indexes and ids from it.

## A restore touches only the bucket

The usual way is to build a data directory for the first writer. That needs its name, its address and its volume while it is not
running, which on Kubernetes is surgery on the worst day. It was not built. `keelson restore` writes the restored state to the
bucket with a claim that has no founder, and the first writer to start takes the claim by `If-Match`, much as it would found a new
cluster. Old directories see the higher epoch and set themselves aside, by the rule that already handles an old disk.

The head is written first, against the ETag read before the bucket was listed, so any maintenance since the report makes the
restore fail. The claim is last. `TestAnInterruptedRestoreCanBeRunAgain` fails each write, applied and not.

## What must not be used twice

- **Indexes and terms.** The head and the witnesses lag the log, without bound if the writers could not reach the bucket. The new
  epoch starts at least a billion entries and 10,000 terms above them. A client's `minIndex` stays meaningful, and a watch from
  the old epoch gets `out_of_range`.
- **Ids and keys.** The checkpoint's own horizon is not safe. The lost history may have saved a change, compacted its file and
  deleted the object, and a retry would then register a file with no object. So the horizon moves up to the restore. It never
  moves back, so it is taken from the earlier of the operator's clock and the bucket's.
- **The restore's own head** would look like a rollback to the first leader, whose log lacks that intent. The restored state
  records it as the epoch's first tenure.

## The clock does not jump

Letting destructive time start afresh would have been simpler, and would have saved a step of the runbook. But the restored
retention may be shorter than the one that was lost, and a week-old backup would then delete a week of data at once. Time stays
behind, as after any outage, until the operator has repeated the lost changes and confirms the clock. This showed that "the
clock is set" had been standing in for "the cluster has formed": a restored state has a clock and one voter. `View.Started` asks both.

## Files whose objects are gone

They are left out and named, since every query over them would fail. Their rows may survive in a compacted object that the
catalog does not list; those are named too, and kept while the sweep is held. A lost rollup is made again. The rollup of lost
raw data is left alone.

## Is the cluster dead?

The first rule was that the witnesses and the head stand still for 3 s. Writers that restart while their folder lists slowly never write a
witness again, and go on saving. A restore ended such a cluster while it saved 675 changes.

- *Watch for longer.* A leader swaps the head at least every 30 s, for its checkpoint. That costs every restore 45 s, and misses writers that have lost the bucket.
- *Ask `/readyz`.* It needs no credential, but means the wrong thing both ways: a survivor of a lost majority is ready for some seconds, and
  a writer whose bucket fails may save while it is not.
- *Ask what each writer has applied*, in a header of `/livez`. Two answers that differ prove life, and a refused connection or two equal
  answers show a stop. Chosen, with the long watch for any writer that cannot be asked.

Asking made a new mistake possible: the witnesses in a copy of a bucket name the original's writers, which are alive. They also name the bucket, so
only those that name this one are asked. The endpoint cannot be part of that, as every node may have its own route. A copy under the same name
therefore needs `--ignore-writers`. Refusing a restore wrongly costs a flag, and allowing one wrongly costs the cluster.

## Later deletes

Restoring a backup brought an erased turbine back, though the newest checkpoint's history named the delete. Naming it in the report would have met the
rule, but leaves the rows readable from the first second until someone types it again. Applying it by default has the opposite risk, since
a mistaken delete is the commonest reason to reach for a backup. The default that leaks nothing won, because the other mistake can be put right: the
backup's objects are still held, so the restore can be run again with `--undo-delete`.

The orders are fed to the state machine itself, after the epoch begins, so they reach rollups by the ordinary rules. An order makes a checkpoint due within 3 s
in place of 30. That still let an answered delete come undone, so each now [leaves a receipt](bugs/restore-misses-the-last-orders.md).

## Taking back

A restore from a checkpoint dropped 2,000 acknowledged points whose objects were all there.

- *Register the old keys.* The lost history may have condemned them, and its DELETE may still be on its way.
- *Add them during the restore.* The order of writes is then plain. But the command has no executor, and an operator who decides a day later is too late.
- *Write the points again.* They would override every correction made since the restore, and undo every erasure.
- *Rewrite each object with an index of its own.* A rewrite stores each row's original index, and a restore leaves a billion unused ones between the epochs.
  Each object gets one of those, in the order of the ids, with the later deletes as its pending ones. Chosen.

It is not automatic, since the bucket cannot always tell an acknowledged write from one that got no answer.

**The first run gave a wrong answer.** Of two writes of one point, the earlier won. Ids had just been moved to the cluster's clock, which stands still between
ticks, so two writes within 250 ms had the same time and random order. A node now moves that time on by its own clock, for at most 500 ms. The second
mistake was found by reading: a staging cluster within this one's prefix has unlisted files of the same tables, so taking back asks the sweep's rule of ownership.

## Each object has a fate

Testers (models) found 20 faults in restores and taking back, with three roots. Guesses stood in for indexes that the newest checkpoint had. A restore knew one step of
history, and trusted it blindly. And silence counted as success. So the restore now decides once, in its report, and taking back only carries that out.

| The newest state | Fate | Taking back |
|---|---|---|
| Lists the object | `listed` | Its true index, and every delete above what it had seen |
| Lists it, as a rollup whose raw rows it still has | `remade` | Skips it |
| Has its tombstone | `replaced` | Skips it, unless an undone delete or an expiry meets it |
| Is older than it | `late` | Last, by id. A merge is skipped unless its inputs may be gone. |
| Does not know it, and is under a minute newer or has a later file | `unsure` | Just below the first file with a later id, and named |
| Does not know it and is newer still, or its writer marked it | `never saved` | Leaves and names it. Within the id horizon, that is [sure only of the engine's](bugs/take-back-misjudges-a-slow-commit.md). |

From level 4 a write's file carries its own index, which then decides for `late` and `unsure` too.

- *Ship the log's tail to the bucket.* A new format, which helps no released bucket, and ends where the doubt begins.
- *Put each file's index into its tombstone.* Needless once the files carry theirs, and of no use below that level.
- *Take only what the checkpoint lists.* That loses what `--undo-delete` is for, and the last 30 s.

None of this had a random test, which is why it was missed. The one that it has now found six mistakes in the new code within its first 2,500 seeds.

## Comparing replicas

Replicas are seldom at one index, and keeping old views to hash would pin their memory. `keelson audit` commits a mark instead,
at which each replica notes its own hash. The hash of a map is a sum over its records, kept as they change, so that reads no files.
It shows replicas that decided differently, not memory that was corrupted afterwards.

## Limits

- Writers that have a majority, and can reach neither the bucket nor the operator's machine, look stopped. They go on saving
  changes until their next gate halts them. The restore names them, and the runbook has a step to stop them.
- A delete that the old leader had already sent can remove an object after the listing. Taking back [looks again](bugs/restore-before-a-late-delete.md), and an audit finds a later one.
