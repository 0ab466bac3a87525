# InfluxQL's mean took a string of an old window for zero

**Found** by a model, beside [the rounding of old windows](old-rollups-round-integers.md).

**How it showed.** The points 0, 10 and `"on"` gave a mean of 3.33 once only their window from below level 3 was left.

**Cause.** The mean was refused only if another point showed that the field has strings. That none does was taken for proof that there were none.

**Fix.** That guess is gone. [No file tells such a string from a zero](../no-fix.md#what-an-old-level-did-not-record), so the mean is refused. The refusal says to divide the sum by the count if the field has never had a string.

**Cost.** In a cluster that began below level 3, a panel of `mean` is refused if it needs rollups from before the conversion, though most fields have no strings.

**Test.** `TestAMeanOfAnOldWindowTakesNoStringForZero`.
