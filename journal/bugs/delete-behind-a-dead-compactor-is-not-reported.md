# A delete stood still with status green

**Found** at e50b777 by a tester (a model): `delete-behind-a-dead-compactor-is-not-reported`.

**How it showed.** A compactor died in a merge. A delete on its files waited 2 minutes for the lease, and no problem was raised. One behind a paused rollup waited an hour for that.

**Cause.** A delete that had no files left, and waited for other work, was listed with no idle time.

**Fix.** It is idle from when it was saved if a claim or a pause holds it, and otherwise as idle as the rollup that it waits for. It names the compactor and the end of its lease.

**A second fix.** The claim was first left to run its 2 minutes, since a silent compactor may be alive, and uploading. But the seals fence it either way. So the leader now ends the claim once its compactor has been dropped from the members. A first try did so only while a delete was pending in that table, and failed: the delete had rewritten its files, and only the erasure waited.

**Cost.** A compactor that is cut off for 30 s may lose one merge.

**Tests.** `TestADeleteDoesNotWaitOutADeadCompactorsLease`, `TestADeleteBehindACompactorsClaimIsLate`, `TestADeleteBehindAPausedRollupIsLate`.
