# A flipped bit in a restore's report erased another turbine

**Found** by a tester (a model): `flipped-bit-in-a-report-erases-another-turbine`.

**How it showed.** A second restore brought one turbine back, and deleted another.

**Cause.** Neither a report nor the copy of an order had a checksum, and the report's predicate won over the order's.

**Fix.** Both have one, in a form that earlier releases pass over. A restore that needs a damaged one refuses. The order's predicate wins, which also protects old reports.

**Cost.** The report is no longer indented. Copies that earlier releases wrote have no checksum.

**Test.** `TestADamagedReportStopsOnlyARestoreThatGoesBackBehindIt`, `TestADamagedReceiptStopsARestoreThatNeedsIt` and `TestNoFlippedBitChangesTheCopyOfAnOrder`.
