# A new rollup called windows whole whose rows had expired

**Found** by two testers (models).

**How it showed.** `new-rollup-calls-expired-days-whole`, `new-chain-over-a-half-expired-hour` and `new-chain-calls-a-half-expired-day-whole`: each counted half
of its points.

**Cause.** A new rollup looked only at its direct source's expiry, and only at the windows which that cut. A table with no file and no policy was also
forgotten, expiry and all.

**Fix.** A rollup begins whole only where its source lacks nothing, at any height, and a table is remembered while it has a loss to tell of. See [Whole only on
evidence](../wholeness.md).

**Cost.** Level 4. A query with no lower bound is whole only up to the first such window. Such a table keeps its place among the 400,000 until it is dropped.

**Test.** `new-rollup-of-expired-windows.txt`, `new-chain-over-a-half-expired-window.txt` and `expired-while-nothing-was-known.txt` in `testdata/level3`.
