# A reopen shrank a cleared rollup that it did not name

**Found** by the model of points.

**How it showed.** A cleared top tier lost its rows when it was set again after a reopen, whose guard had not counted them.

**Cause.** The reopen let the tier below shrink, and nothing froze the cleared one above it.

**Fix.** A reopen freezes the rows of every cleared rollup above the windows that it thaws. The raise does so for the reopens that it remembers.

**Cost.** Level 4.

**Test.** `reopen-under-a-cleared-top-tier.txt`, `reopen-two-tiers-under-a-cleared-one.txt` and `raise-after-a-reopen-under-a-cleared-top-tier.txt` in
`testdata`.
