# Restoring a cluster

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

## Comparing replicas

Replicas are seldom at one index, and keeping old views to hash would pin their memory. `keelson audit` commits a mark instead,
at which each replica notes its own hash. The hash of a map is a sum over its records, kept as they change, so that reads no files.
It shows replicas that decided differently, not memory that was corrupted afterwards.

## Limits

- "Still running" is judged from the bucket. Writers that have a majority but cannot reach the bucket look stopped, and go on saving
  changes until their next gate halts them. Hence the runbook's step to stop them.
- A delete that the old leader had already sent can remove an object after the listing. An audit finds that.
- An unlisted object cannot be registered again under its key. Copy it to a key with a new id, and commit that.
