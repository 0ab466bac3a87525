# One misdated point made `LIMIT 10` read the whole table

**Found** by a tester (a model): with one point of 1970, a node of 1 GiB answered 429 each time.

**Cause.** The slices that are read grow fourfold from the first point. They grew through the gap, so the next held everything.

**Fix.** A slice that has too many points is given up, and its own extent is sliced afresh.

**Cost.** One part's worth of points is read in vain.

**Test.** `TestALimitReadsLittleBesideAStrayPoint`.
