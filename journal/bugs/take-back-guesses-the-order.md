# Taking back let an old value beat its correction

**Found** at e50b777 by a tester (a model): `take-back-undoes-a-correction-after-a-backfill`, `take-back-under-a-short-grace`, `take-back-revives-a-retried-upload` and `take-back-deletes-a-write-of-a-woken-writer`.

**How it showed.** Points that were corrected from 1 to 100 were 1 again. A write that came 3 s after a delete was dropped. The command exited 0.

**Cause.** A merge keeps each row's true index. Taking back made up ranks for the other objects, though the newest checkpoint had most of them, and the made-up ones passed the true ones. It matched deletes to objects by the clocks.

**Fix.** The restore gives each object a [fate](../restore.md#each-object-has-a-fate) in its report, and taking back only carries that out. One that the checkpoint lists has its true index, and heeds the deletes above it.
One that it had replaced is skipped. From level 4 a write's file carries its own index, so the same holds after the checkpoint.

**What failed.** One low rank for all replaced objects passed every case, and let 19 corrections tie after `--undo-delete`. The lowest rank for a write that was on its way at the checkpoint made it lose to values that were hours older,
so it ranks just below the first file with a later id. A state is up to a tick newer than its time, and the random histories found a retried upload of that tick which beat its correction.

**What is left.** Below level 4, a write that no checkpoint has still goes by the clocks, and the rows that an undone delete brings back by a count. Taking back names those where it can matter.

**Cost.** A report is about twice as large.

**Test.** `TestUnlistedObjectsKeepTheirRankInTheLostHistory`, which had demanded no rank for a file of the last minute, and `TestManyRestores`.
