# A new series was refused for the expired points of others

**Found** by a tester (a model): `new-turbine-is-refused-for-the-expired-points-of-others`.

**How it showed.** Raw points, a percentile or a fine step were refused for a turbine or a field of which nothing had expired.

**Cause.** The planner knows only files' spans, and the query did not read those windows.

**Fix.** It reads them, the widest first, and sets aside those that have none of its points.

**Cost.** A refusal now reads the counts of a rollup.

**Test.** `TestNoSeriesIsRefusedForTheExpiredPointsOfOthers`.
