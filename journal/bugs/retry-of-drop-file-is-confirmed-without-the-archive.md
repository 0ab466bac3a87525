# The retry of `drop-file` was confirmed without the archive

**Found** by a tester (a model): `retry-of-drop-file-is-confirmed-without-the-archive`.

**How it showed.** It exited 0 while the bucket took no segment.

**Cause.** It was answered from the history, which shows an order once it is saved.

**Fix.** It then waits for the archive to reach that index.

**Cost.** None.

**Test.** `TestAnOutageOfTheBucketLeavesNoHoldAndConfirmsNoRetry`.
