# A broken-off promotion and a restore wedged the standby

**Found** by a tester (a model), who followed the runbook after the standby's store had failed in the middle of a promotion.

**How it showed.** After the old cluster was restored, the mirror ended with "the standby has been promoted", and `promote` offered only `--lose-the-rest`.

**Cause.** The promotion's mark stayed on the claim, and passed for its end.

**Fix.** A mirror that starts, or a promotion, takes the mark away if the cluster's bucket has reached a later epoch. It then leaps, and replaces any report that the first promotion has left.

**Cost.** A promotion that races a restore of the old cluster can fail, and is safe to run again.

**Test.** `TestAStandbyFollowsARestoreThatHasOvertakenItsBrokenOffPromotion`.
