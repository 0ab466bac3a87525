# A planned move lost writes that had `no_sync=true`

**Found** by a tester (a model), on the day that `no_sync` was built. No release has it, since those ignore the parameter.

**How it showed.** Three clients wrote with `no_sync=true` while a standby was promoted. No node or disk failed. The promotion said that it had every confirmed point, and lacked 20 of them. With `no_sync=false` it lacked none.

**Cause.** A promotion fences a cluster that still runs, by creating the archive's next object. A write that does not wait for the archive does not meet that fence, so the old cluster confirmed such writes until it learned of its end, about 0.15 s later.

**Options.** The page on moves could have told operators to stop such senders first, as it does for plain commits. But whoever moves a cluster may not know what its agents send. The promotion could have taken the old writers' logs, which needs a way to reach them and was too much for the time.

**Fix.** While a cluster has a standby, every change with an `AsOf` waits for the archive. So `no_sync` gains nothing there, and each batch of an adoption waits too. That cost was not measured.

**What that missed.** A write is told whether to wait before it is proposed, by a writer whose state may lag. So one that was saved just after `standby add` could still skip the archive, and a promotion would lose it if the archive stalled until then.
A script in the simulator showed that at the first try. The leader now looks again as it answers, since only it is sure to have applied the order (`TestAnUnsyncedWriteThatIsSavedJustAfterAStandbyWaitsForTheArchive`).
The log could have refused such a write instead, but it does not hold what a change waits for.

**Test.** Half of the senders of `TestAMoveUnderLoadLosesNoConfirmedPoint` now use `no_sync=true`. It failed in four runs of four without the fix.
