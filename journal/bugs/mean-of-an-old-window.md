# InfluxQL's mean takes a string of an old window for zero

**Found** by a model, beside [the rounding of old windows](old-rollups-round-integers.md).

**How it showed.** The points 0, 10 and `"on"` gave a mean of 3.33 once only their window from below level 3 was left.

**Cause.** The mean was refused only if another point showed that the field has strings. That none does was taken for proof that there were none.

**A fix that was undone.** [No file tells such a string from a zero](../no-fix.md#what-an-old-level-did-not-record), so every mean of floats over an old window was refused.
A tester (a model) then showed that "old" goes only by the window's time. The refusal hit fields that never had a string, and even a table that was made and backfilled at level 6.
That broke the usual panel for every converted cluster, to guard against a field that mixes strings with numbers. A narrower refusal needs each file to say which level made it.

**Test.** `TestAMeanOfAnOldWindowTakesNoStringForZero` is expected to fail. It also demands the mean of a plain field.
