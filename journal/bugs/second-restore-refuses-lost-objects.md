# A second restore refuses what the first accepted

**Who found it.** A tester of restores.

**How it showed.** A restore named a lost object and succeeded. Run again before any writer had started, it refused, as for an unfinished copy.

**The cause.** Only the witnesses show that a bucket is no copy, and the first restore deletes them.

**The fix.** The files that the epoch's own report lists as lost are accepted again.

**The tests.** `TestASecondRestoreAcceptsTheLostObjectsThatTheFirstDid`.
