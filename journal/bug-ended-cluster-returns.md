# A cluster that a restore had ended came back

Found by a tester (a model) of backup and restore: `old-cluster-returns-after-a-restore`.

**How it showed.** The writers were stopped, a backup was restored, and they were started on their old directories while the bucket was out
for 8 s. They cleared each other, elected a leader in the ended epoch, and confirmed a delete that the restored cluster never heard of. With
the bucket back they halted, and stayed so until each was restarted.

**Cause.** Only the claim says that an epoch has ended. A node read it at its start, for half a second, and afterwards only while it had no leader.
The ended epoch's witnesses and ledger also still cleared a restarted writer.

**Fix.**
- A leader reads the claim every 2 s anyway. It now starts over when that shows a later epoch, and so does each leader after it.
- The records clear a writer only together with a sight of the claim.
- A writer that has not seen the claim since it started takes no order and no upload (`node/epoch.go`).

**What failed.** The first fix was one line: "peers alone" cleared a writer only if some peer had never restarted. That closes the hole whole,
and 600 seeds of the simulator passed. But it takes away a promise: after a power cut on all, with the bucket down, a strong quorum
must save. Five tests of the voter demand it. A lease was weighed next, so that writers which were down for less than a restore takes need no bucket. It
rests on wall clocks across a reboot, and a copy of a disk looks like a long absence.

Reading the claim before the records, and not beside them, cost a round trip, and `TestASlowBucketVouchesForARestartedWriter` took 10.8 s.

**What is left, and why no fix is possible.** To writers that start without the bucket, "a restore has happened" and "the power was cut" look the same: their
disks are the same, and so is all that they hear. If they save in the one case, they save in the other. So a plain `Commit` of a file that was uploaded
earlier can still be confirmed by an ended cluster, until the bucket returns. The runbook now has the old directories moved away first, which removes the case.

A second model tried to refute that, on paper. Refusing only the commits that add files refuses just what those five tests demand. Replaying the set-aside log into the new epoch would keep the files, but
not the answers: their indexes, removals and conflicts are of a history that has ended. The object of such a commit was in the bucket at the restore, so it is among those that the report names and the held sweep keeps.

**Cost.** A writer that was restarted while the bucket is down refuses orders until it, or a peer, reaches the bucket. Clients go on to the next writer.

**Tests.** `TestAnEndedClusterTakesNoOrderOrUploadAndJoinsTheRestoredOne`, `TestWritersThatStartedWithoutTheBucketTakeOrdersOnceItIsBack`.
