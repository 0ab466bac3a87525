# A guard took overwritten rows for rows that would be left

**Found** by a tester (a model), who saw it once.

**How it showed.** With no compactor, a retention took 100 of 200 points unasked. The other 100 had been written many times. On processes the third release does that every time.

**Cause.** The share was of the rows that the files state. Those include each copy of a point until it is merged, and the rows that a pending delete or an expiry hides.

**Fix.** The catalog gives a floor: the rows of files that do not overlap, and of which nothing is hidden. If a change is large beside that, and small beside the stated rows, the executor counts the distinct ones. If it cannot in time, the guard asks.

A second reader found that the first fix missed rollups, where a delete is judged by the rows that it matches: one of all that a rollup still showed was called small.

**Weighed.** The floor alone would stop small deletes in every table that several writers fill side by side.

**The wrong guess** was that the floor could trust a file behind a pending delete by tag, as that hides rows on both sides of the share. A tester deleted 2 million recent rows by tag, and a retention then took 100 of the other 105 unasked.

**Cost.** Such a dry run reads the table's series and times, for up to 10 s. While a wide delete is pending on a table too large for that, it asks about any change. Above 262,144 rows the count is an estimate.

**Tests.** `TestTheGuardCountsNoRowThatIsOverwrittenOrHidden`, `TestTheGuardCountsNoHiddenRowOfARollup`, `TestARowThatWasWrittenTwiceIsCountedOnce` and `TestManyRowsAreCountedFromASample`.
