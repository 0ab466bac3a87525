# A window was called whole without a forecast that a promotion had lost

**Found** by a model that fixed the doubts of a promotion, and saw that they ended at the present.

**Cause.** The standby has no trace of what the old cluster took later, and a point may be dated at any time ahead.

**Fix, in part.** A table that has rows over a minute ahead of the standby's clock is doubted beyond the promotion, by twice as far as those reached when they were written. The printed vouch covers that.

**What lost.** To doubt every future window would be exact. But no rollup of any table would then be whole again until an operator vouched, which one who has really lost points must not do, and InfluxQL would refuse all time whose raw points expire.

**Left.** A table's first forecast, or one that reaches over twice as far as the last. `TestAPromotionDoubtsTheWindowOfALostFirstForecast` is expected to fail.

**Test.** `TestAPromotionDoubtsTheWindowOfALostForecast`.
