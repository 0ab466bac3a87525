# After going back, InfluxQL refuses a raw table that lacks nothing

**Found** by a tester (a model): `going-back-refuses-a-whole-raw-table`. Release 13e2537 has it too.

**How it showed.** A restore took back a mistaken retention. Queries that were answered at the backup were then refused, since the table and its rollup "may each hold points that the other lacks".

**Cause.** The restore compares the backup with the latest state. A late point that was written and then expired in between leaves a trace only in a rollup that is whole there. The hourly one had expired at that time, and the daily one was set after that.

**Fixed where the archive has every commit since,** since [a restore now reads those](going-back-doubts-what-only-expired.md). Elsewhere only the two states are left, and they cannot show that no such point came.

**Test.** `TestAnExpiryUnderAnExpiredRollupShowsThatNoPointCameSince` is expected to fail.
