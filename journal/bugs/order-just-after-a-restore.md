# An order just after a restore could not be undone

**Found** at 27504143 by a tester (a model). Release `13e2537` has it too.

**How it showed.** A client repeated a delete while a restored cluster of three formed. It was saved before the epoch's first checkpoint. `history` offered its undo, but `undo` and `restore --undo` both said that the archive has a hole.

**Cause.** With no checkpoint before the order, the redo loaded the epoch's seed, and replayed the log on it up to the order. That cannot work, for two reasons. The archive may lack the entries that gathered the writers.
And a seed still has the members of the cluster that ended, so the later changes of members get other verdicts.

**Fix.** Such a redo now begins at the seed, and passes over the missing entries. A redo that comes through a restore from an earlier order always did both.

**Wrong guess.** The first fix only passed over the missing entries. It passed its unit test, whose state kept the seed's members, and failed twice of two on real processes. The test now gives the state a new founder.

**Cost.** The few entries between the seed and the order are judged as a redo judges them, with no check of the state's hash.

**What that left.** Neither was seen on real processes.

- `restore --to` an index before that checkpoint is refused. It promises the exact state, and nothing in the bucket has the founder's record.
- The first segment may begin later than the cluster formed, if its writer has loaded a later snapshot, or over 4 MiB were saved before the checkpoint. A client's entries may then be missing, so the undo is refused, though `history` offers it.
  A new cluster, or one that has come from level 4, has no such entries at all. Since the next fix, this takes a first checkpoint of over 5 s.

**A twin.** The same tester lost later points to a retention that a new cluster took before its first checkpoint, in 3 runs of 8. There is no seed to begin at. So a node now holds back an order that can be undone until the epoch has a checkpoint, for up to 5 s.
It also keeps such an order out of the log's queue until the cluster has formed. The first form let a node with no state pass it on, and failed 3 runs of 6. The last passed 12 of 12.
To wait without a limit would refuse every delete and pause for as long as the bucket refuses a checkpoint. The cost is that wait, and that a node with no state refuses these orders after 1.5 s.
The next tester (a model) found that the wait also ran with no leader, so that a refusal for want of a majority took 6.5 s. With no leader, it now comes after 1.5 s.

**The root.** The wait left both gaps open after 5 s, and a later tester (a model) found a third: a restored epoch that had lost its only checkpoint could not be replayed from its seed at all.
The fear that a wait with no limit would refuse orders was wrong. Nothing is archived before the first checkpoint, and every writer doubts its epoch until something is, so no change was confirmed sooner anyway.
The leader now keeps every client's change out of the log until that checkpoint has landed, and the wait in the server is gone. The first segment holds the founder's record, so a replay from the seed is exact, hash and all.

Two other designs lost. To begin the chain at the founding would confirm writes before a large first checkpoint, but trimming and loading would each need a second kind of base.
To pass over the members, as a redo does, would give up the check of the hash.

If another writer than the founder begins the chain, it lacks that record. The epoch then needs its checkpoint, as any other does, and an index before that checkpoint holds nothing of a client's.

**Tests.** `TestNoChangeComesBeforeTheFirstCheckpoint`, `TestARestoredEpochThatHasLostItsCheckpointIsRestoredFromItsSeed`, `TestARestoreGoesBackToBeforeARestoredClustersFirstCheckpoint`,
and for what earlier releases have stored `TestAnOrderBeforeARestoredClustersFirstCheckpointCanBeUndone`.
