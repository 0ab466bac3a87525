# A writer with `--archive-commits` confirmed its first commits without the archive

**Found** by a tester (a model): `first-commits-after-archive-commits-is-set-are-lost`.

**How it showed.** One writer was restarted with the flag, and every disk was lost just after its first confirmations. The restore lacked those commits.

**Cause.** The writer went by the cluster's setting alone, which changes with the leader's next tick.

**Fix.** It also goes by its own flag. The other writers still learn of it from that tick.

**Cost.** None.

**Test.** `TestAWriterThatTurnsOnArchiveCommitsConfirmsNoCommitWithout`.
