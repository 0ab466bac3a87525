# The worst day restored the rolled-back disks

**Found** at e50b777 by a tester (a model): `worst-day-of-a-halted-cluster`.

**How it showed.** The runbook, word for word, gave 0 of 20 confirmed points and 20 erased ones, under a report that vouched for their delete.

**Cause.** A halted cluster goes on ticking. Its index and time were the highest, so `backup --stale` chose it, and the restore took the true checkpoint for the older.

**Fix.** `backup --stale` ranks a halted node last. A backup that has halted, or is past the head without the head's intent, is a fork. If it lacks the newest checkpoint, that is restored in its place, with the fork's deletes. Otherwise it is trusted only up to its own last checkpoint.

**Cost.** A policy that only the fork has must be repeated.

**Test.** `TestAHaltedForkYieldsToTheCheckpoint`, `TestAStaleBackupPrefersANodeThatHasNotHalted`, `TestManyRestores`.
