# One hung writer vouched for a cluster that a restore had ended

Found by a tester (a model) of [the fix for ended clusters](ended-cluster-returns.md): `hung-writer-vouches-for-an-ended-cluster`.

**How it showed.** One writer hung through a restore, and the other two started on their old directories without the bucket. They took its word, and 988 confirmed commits were lost.

**Cause.** One peer's word ended a writer's doubt, and a writer that had once seen its epoch never doubted again. Reading the code showed two twins. A hung leader confirmed the changes that it had taken
before it hung. And a hung peer that read the records for a restarted writer did not read the claim, though that writer took it to have.

**Fix** (`voter/epoch.go`).
- A doubt ends only with a sight of the claim, or on the word of a majority. That needs no clock. Two peers will do if their clocks are not 5 s behind, since a machine that was frozen with its clocks shows by that.
- A writer that has applied nothing for 40 s, by either of its clocks, doubts again. A restore watches for 45 s if any writer may still run. A sight from within the standstill does not count, since the restore may end just after it.
- A leader asks again when it answers: the writers that acknowledged the entry must have no doubt, or include a majority with none. Otherwise the outcome is unknown.
- A writer in doubt asks for the claim to be read along with the records.

| Tried | Why it failed |
|---|---|
| Read the claim before a ledger is created, since a restore deletes the old one | It adds a call to a bare majority's first save, and two tests of failover missed their limits. The standstill covers the same writers, unless their clocks were frozen. |
| Take only a majority's word | A tester (a model) found that with one of five writers dead, a restart of two stopped all saves until the bucket was back (`TestAStrongQuorumOfWhichUnderHalfRestartsNeedsNoBucket`). |
| Notice a standstill at the next tick | A suspended machine's tick is not due when it wakes, and it confirmed a change first. The loop now ticks at once when the wall clock has leapt. |

**Cost.** During an outage of the bucket, changes stop until it is back if half of the writers restart at once, or if nothing can be saved for 40 s. One writer of three that is down for that long is enough.
With the bucket up, the end of such a standstill costs one more call to it, as does a wall clock that leaps by 40 s. A restore over writers that still run takes 45 s, in place of 3.

[A strong quorum that goes on saving](../no-fix.md#writers-that-run-on-through-a-restore) is left, and writers of earlier releases, which confirm by themselves.

**Tests.** `TestAWriterThatRunsOnThroughARestoreVouchesForNoCommit`, `TestALeaderThatWakesAmongRestartedWritersConfirmsNoChangeThatItHadTaken`, `TestWritersThatStoodStillForAsLongAsARestoreWatchesWaitForTheBucket`.
`TestAStillWitnessDoesNotShowThatAClusterHasStopped` now demands 45 s for a writer that runs and stands still.
