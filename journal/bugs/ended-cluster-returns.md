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

**What that left.** To writers that start without the bucket, "a restore has happened" and "the power was cut" look the same: their
disks are the same, and so is all that they hear. If they save in the one case, they save in the other. So an ended cluster still confirmed a plain `Commit` of a file that was uploaded earlier.

Replaying the set-aside log into the new epoch would keep the files, but
not the answers: their indexes, removals and conflicts are of a history that has ended.

**A second fix.** They now save in neither case. A writer takes no change or order, its own or from a learner's feed, until it has seen its epoch in the bucket or has heard a peer that has, or that has heard one (`voter/epoch.go`).
Unlike the first try this clears the writers, so they elect a leader, confirm reads, admit readers and can halt, and no test of the voter changes. A gate on the writer's own sight alone was tried too. It also stopped a cluster that is merely rolled during an outage.
[Writers that run on through a restore](../no-fix.md#writers-that-run-on-through-a-restore) are left.

**Cost.** A writer that was restarted while the bucket is down refuses orders until it, or a peer, reaches the bucket. Clients go on to the next writer.
After all writers have been down at once, changes are refused until one reaches the bucket. That narrows P4, for data's sake. No new file could be uploaded meanwhile anyway.

**Tests.** `TestAnEndedClusterTakesNoOrderOrUploadAndJoinsTheRestoredOne`, `TestAnEndedClusterWithNoBucketConfirmsNoCommit`, `TestWritersThatAreRolledWithoutTheBucketGoOnSaving`.
`TestWritersThatStartedWithoutTheBucketTakeOrdersOnceItIsBack` demanded the very save that an ended cluster loses. It now demands a refusal that names the bucket, confirmed reads, and a save through each writer afterwards.

That fix still took [one hung writer's word](hung-writer-vouches.md), and [confirmed reads](ended-cluster-confirms-reads.md).
