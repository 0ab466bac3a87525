# The guard of a retention said "0 files" of rows that would go

**Found** by a tester (a model).

**How it showed.** `retention-guard-under-a-wide-window` and `retention-guard-under-an-old-leader`: the command asked nothing, and then every row went.

**Cause.** It rounded the cutoff down to the widest rollup's window, as expiry does at that instant. The rest goes when that window closes, or at once under an
older leader.

**Fix.** It measures up to the cutoff itself, by the later of its own clock and the cluster's. This holds at every level.

**Cost.** It may ask about rows that will stay for one more window.

**Test.** `TestTheGuardOfARetentionCountsTheWindowThatItsCutoffCuts`.
