# The latest rows were refused though none of them had expired

**Found** by a tester (a model): `latest-rows-are-refused-though-none-has-expired`.

**How it showed.** `ORDER BY time DESC LIMIT 10` failed for rows that were four days old, with a retention of seven.

**Cause.** It reads ever wider slices, and one of them held both live and expired time.

**Fix.** That slice is cut at the edge of expiry.

**Cost.** One more slice.

**Test.** `TestTheLatestRowsReachBackToTheEdgeOfExpiry`.
