# An emptied standby was reported as 1 s behind

**Found** by a tester (a model): `emptied-standby-is-reported-in-step`.

**How it showed.** 70 s after its prefix was emptied, the cluster showed no problem, and `promote` found no standby.

**Cause.** A mirror that is in step only creates objects. No report could lower an index, and the errors of the sweep and the checkpoints went only to the log.

**Fix.** The mirror reads the claim and looks for the checkpoint before each report. An index that the standby no longer bears out is taken back, also by a mirror that starts later. Those errors, and the reason for which a mirror ends, go into the report.

**Cost.** Two more small reads of the standby each second.

**Test.** `TestNoIndexIsReportedThatAPromotionWouldNotReach`, `TestAStandbyThatWasEmptiedWhileItsMirrorWasDownHasNoIndexUntilItIsWhole` and `TestASweepThatFailsReachesTheReport`.
