# A restore forgot a retention that had been longer for a while

**Found** by a tester (a model) in the code, and then shown on processes.

**How it showed.** A retention of 10 s was backed up, lengthened to 100 days, and later set to 1 s by mistake. The restore that was to undo that brought back the 10 s and named no change.
The backup's point, which the old cluster had kept until the mistake, expired before the operator could set the retention again.

**Cause.** The restore [eased](restored-retention-runs-first.md) a retention by what the lost history ended with, which was the mistake. The same held for one that was cleared and then set, or paused and then resumed.

**Fix.** It goes by the most that the lost history ever kept. The rollups that a paused retention awaits are now named even if it was paused anyway.

**Cost.** A retention that was shortened, set again or resumed on purpose comes back longer, cleared or paused. The report names it, and the operator repeats that change with the other lost ones.

**Test.** `TestARestoredRetentionTakesNoRowThatTheLostHistoryKept`, three of whose cases had expected the old result. The model of points follows the same rule.
