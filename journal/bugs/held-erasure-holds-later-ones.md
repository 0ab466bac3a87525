# A held erasure kept every later one waiting for the standby

**Found** by a tester (a model): `held-erasure-keeps-every-later-one-waiting-for-the-standby`.

**How it showed.** A delete whose rows had left both buckets stayed `removed` for as long as an unrelated backup was held.

**Cause.** The report had one index, the least of all deletes that were not yet gone.

**Fix.** It also has the index that the pass went by, and up to 64 ranges of the deletes that were still held there.

**Cost.** None. A node of the last release reads the one index, as before.

**Test.** `TestAnErasureThatABackupHoldsKeepsNoLaterOneWaitingForTheStandby`.
