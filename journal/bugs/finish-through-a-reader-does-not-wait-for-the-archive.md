# The finish through a reader did not wait for the archive

**Found** by a tester (a model): `finish-through-a-reader-does-not-wait-for-the-archive`.

**How it showed.** It exited 0 while every write got 503.

**Cause.** A reader answered by itself once the level had risen.

**Fix.** Only a writer answers, and the command finds one.

**Cost.** None.

**Test.** `TestAReaderLeavesTheFinishToAWriter`.
