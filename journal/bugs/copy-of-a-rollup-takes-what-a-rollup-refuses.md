# The copy of a rollup took what a rollup refuses

**Found** by a tester (a model): `copy-of-a-rollup-takes-what-a-rollup-refuses`.

**How it showed.** A copy of windows of 10 minutes was rolled up by 15, and counted 20 and 10 where each quarter had 15. A point that was sent again counted twice.

**Cause.** Only queries heeded the length that a copy records.

**Fix.** Such a rollup, and any point, is refused before the log, so at every level. From level 6 the log refuses other raw files too, and a retention takes a window only once all of it has expired.

**A fault of the fix for deletes,** found by a tester (a model): `retried-delete-from-a-copy-is-refused-though-applied`. The span was widened only while a cut window had rows, so a retry had another body. It now depends only on the window's length.

**Left.** A copy that the last release made records no length. The retry of a widened delete still has another body if the copy was dropped in between.

**Tests.** `TestACopyOfARollupAnswersAsTheRollupDoes`, `TestTheCopyOfARollupTakesNoRawFileAndExpiresByItsWindows`.
