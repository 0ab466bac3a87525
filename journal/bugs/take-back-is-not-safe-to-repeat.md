# Taking back a second time disowned whole windows

**Found** by a tester (a model).

**How it showed.** `take-back` was repeated after the rows that it had added had expired. It exited 3, and `wholeUntil` moved back.

**Cause.** Each run judged every object afresh. Rows past the retention counted as left behind, and so did objects that the sweep had deleted since.

**Fix.** The record beside the report has a mark for each object. One that was taken is passed over. One that was left is tried and named again, but reported to the log only once.

**Cost.** One byte for each object. A repeat names no doubt about an object that it passes over.

**Test.** `TestTakingBackAgainOnceTheRowsHaveExpiredChangesNothing`.
