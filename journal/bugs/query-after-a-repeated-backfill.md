# A repeated backfill was repaired in thousands of passes

**Found** at e50b777 by a tester (a model): `query-after-a-repeated-backfill`.

**How it showed.** A query of 7.2 million points that had been sent twice took 15 to 20 s, not 0.1 s. In one series it had no answer in 30 s, and a rollup did not land.

**Cause.** A repair never asked for more memory, so a query stayed at 3 MiB, and held 25,000 points a pass. A rollup's memory follows the stored size, which is tiny for such data.

**Fix.** A repair that needs over eight passes returns `ErrTooLarge` while far more memory is to be had. The query takes about 4 s, and 7 s in one series.

**Cost.** Such a query now takes one of the few large reservations. It is still far slower than one with no repeats, until a compactor merges the files.

**Test.** `TestARepeatedBackfillIsCountedWithMoreMemoryAndNotInManyPasses`.
