# A sight of the bucket through a peer renews the trust in an ended epoch

**Open.** Ending every writer's process before a restore avoids it.

**Found** by a tester (a model), who tried to break [the fix for restarts in turn](restarts-during-a-restore-renew-the-trust-in-the-epoch.md).

**How it showed.** Three of seven writers were up, and only one had the bucket. The other two restarted 20 s into a restore's watch, and then all lost the bucket. After the restore the rest started, and the ended cluster confirmed 125 commits, which were lost. Five writers and a bucket that takes no writes do the same.

**Cause.** A restore notices a start by the writer's witness. So a writer looks for its epoch itself only once it has stored that. But it also takes a peer's look (`node/epoch.go`), for which only the peer needs a witness. Its 40 s then count from its own start, past the end of the watch.

**Not tried.** Until a run has stored its own witness or seen work, a peer's sight could lend it only that peer's trust. There was no time to test that, and the first two tries at the twin each broke a promise of availability.

**Test.** `TestWritersThatRestartAndSeeTheBucketThroughAPeerVouchForNoEpoch` is expected to fail.
