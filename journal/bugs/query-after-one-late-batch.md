# One late batch made a query a hundred times slower

**Found** at e50b777 by a tester (a model): `query-after-one-late-batch`.

**How it showed.** A query of 5 million points went from 0.1 s to between 12 and 141 s, and stayed so. The batch overwrote nothing.

**Cause.** Files were counted in the order of their ends. The late one came first and moved every front, so all earlier points were doubts, and every series was repaired. All had
the late file's cohort too, so each of hundreds of passes read every file.

**Fix.** A file is counted ahead of those that end within it, while it has twice as many rows in a stripe as they have together. To weigh each alone would let one large file with
a single late point put a whole hour of small ones in doubt. Rollups count by the same code. The query takes 0.09 s.

**Cost.** None that was measured.

**Test.** `TestALateBatchCostsFewReads`.
