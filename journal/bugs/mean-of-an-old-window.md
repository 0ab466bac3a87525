# InfluxQL's mean takes a string of an old window for zero

**Found** by a model, beside [the rounding of old windows](old-rollups-round-integers.md).

**How it showed.** The points 0, 10 and `"on"` gave a mean of 3.33 once only their window from below level 3 was left.

**Cause.** The mean was refused only if another point showed that the field has strings. That none does was taken for proof that there were none.

**A fix that was undone.** [No file tells such a string from a zero](../no-fix.md#what-an-old-level-did-not-record), so every mean of floats over an old window was refused.
A tester (a model) then showed that "old" goes only by the window's time. The refusal hit fields that never had a string, and even a table that was made and backfilled at level 6.
That broke the usual panel for every converted cluster, to guard against a field that mixes strings with numbers. A narrower refusal needs each file to say which level made it.

**Fix, in part.** Facts were being thrown away. Only a whole row was judged, where other windows hide what one shows, and only by whether its mean left its bounds.
Now each old window is judged by itself, and by a tighter rule: its numbers include its minimum and its maximum, so 5, 10 and a third cannot add up to 15. A window with a count and no number shows strings too.
InfluxQL refuses the mean of a row with such a window. That refuses only means which were wrong.

**Cost.** A query of sums looks at each old window once more.

**Why no rule does the rest.** A window that passes has the totals of some list of plain numbers, so it has the same bytes as a window that never had a string. 0, 10 and `"on"` are 0, 10 and 0.
To refuse every window that could also hide one would refuse nearly all: 60 readings can, unless their sum is within one reading of the least or the most that their bounds allow. A mark of the level in new files would spare only the windows that are not old.

**Second fix.** The operator knows what no file does. The raise to level 7 records, for each table, the windows that it had from before the conversion, and their means are refused until `policy vouch`.
So the refusal that was undone now has an end, and spares a table that is made and backfilled later. A copy from a backup gets the same record.
The finish prints the commands. They leave out the windows that are known to count deleted points, since a vouch would pass those too.

**Test.** `TestAMeanIsRefusedIfOneOfItsOldWindowsShowsAString`, `TestAMeanOfAnOldWindowTakesNoStringForZero`, `TestTheStringsOfOldWindowsAreUnknownUntilTheyAreVouchedFor`.
