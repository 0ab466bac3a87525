# A sum that overflowed on its way was infinite, or not a number

**Found** by a tester (a model).

**How it showed.** Two values of 1e308 and two of -1e308 summed to NaN, and not to 0.

**Cause.** Partial sums were doubles, and were stored so in rollups.

**Fix.** Numbers of 2^900 or more are added up apart, scaled by 2^-64. The fast paths look only at their result, and go over the cells again if that is huge. A window whose own
sum is too large stays infinite in `F_sum`, and has its scaled sum in `F_sum_rest`, which floats never used.

**The wrong guess** was that this needs a new column, and so a level. The third release adds that rest to an infinite sum, and gets what it did before.

**Cost.** 16 bytes for a summary that is not of plain floats, and one empty column for each field of a rollup that is made in several passes. A window that an earlier release made infinite stays so.

**Tests.** `TestASumThatOverflowsOnItsWayIsRight`, `TestHugeSumsAreRightInEveryTier`, `TestHugeSumsAreRightInARollupOfManyShares` and `TestAnOldInfiniteSumIsNotTakenForAFiniteOne`.
