# A sight of the bucket through a peer renews the trust in an ended epoch

**Found** by a tester (a model), who tried to break [the fix for restarts in turn](restarts-during-a-restore-renew-the-trust-in-the-epoch.md).

**How it showed.** Three of seven writers were up, and only one had the bucket. The other two restarted 20 s into a restore's watch, and then all lost the bucket. After the restore the rest started, and the ended cluster confirmed 125 commits, which were lost. Five writers and a bucket that takes no writes do the same.

**Cause.** A restore notices a start by the writer's witness. So a writer looks for its epoch itself only once it has stored that. But it also takes a peer's look (`node/epoch.go`), for which only the peer needs a witness. Its 40 s then count from its own start, past the end of the watch.

**Fix.** Trust is now [a lease](../epoch.md) from a moment after which this run did something that a restore would notice. A writer that has stored no witness and seen no new entry asks for no look.

**Test.** `TestWritersThatRestartAndSeeTheBucketThroughAPeerVouchForNoEpoch`, at both levels.
