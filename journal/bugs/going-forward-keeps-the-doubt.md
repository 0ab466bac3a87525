# Going forward kept the doubt of going back

**Found** by a tester (a model).

**How it showed.** After a restore from a backup and a second one to the old end, all 120 points were back, and their rollup was not called whole. No answer was wrong.

**Cause.** The second restore took over what the first one had marked as gone, since that looks like rows which were written and lost in between.

**Fix.** It [reads what was written in between](going-back-doubts-what-only-expired.md). To subtract the first restore's doubts would be wrong, since a point that came and expired within them leaves no other trace.

**Left.** The time since the old end stays in doubt, as after any restore that goes back. So do the first restore's doubts of a table that was dropped since the old end.

**Tests.** `TestGoingForwardEndsTheDoubtOfThePointsThatReturn` and `TestGoingForwardDoubtsAPointThatCameAndExpiredInBetween`.
