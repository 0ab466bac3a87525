# A compactor that died at each merge left the status green

**Found** at 27504143 by a tester (a model). Release `13e2537` has it too.

**How it showed.** The only compactor was killed whenever it began to read a merge's files, and was started again 2 s later. After 99 starts 2,454 files waited, and `status` said that nothing needs a person.

**Cause.** Every sign ended with the process. `merges_behind` needs three minutes of one process, a member that a namesake replaces is not lost, and the dead process's claim was closed with no failure.

**Fix.** The compactor that finds such a claim closes it with a failure, and so does the leader if the claim's member has gone. The log counts those as it does any others, so the fifth in a row raises `job_parked`. A landing clears the count. No format changes.

**Cost.** After any restart in the middle of a merge, that merge waits a quarter of a second, and `keelson job` shows it as failing until it lands. A roll that interrupts the same merge on five compactors in a row raises `job_parked` until it lands.

**What is left.** A compactor that always dies before its first claim leaves nothing to count, and nor does a reader that crashes and returns within 10 s. Both were only read, and are among [the suspicions](../suspicions.md).

**Tests.** `TestAMergeThatKeepsKillingItsCompactorIsParkedUntilItLands`. `TestRestartsBetweenWhichMergesLandParkNothing` guards against a false alarm.
