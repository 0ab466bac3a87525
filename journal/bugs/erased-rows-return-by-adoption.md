# Erased rows returned by a second adoption

**Found** at 13e2537 by a tester (a model): `going-back-forgets-the-originals-of-an-erasure`.

**How it showed.** After a restore to before an adoption, a repeated delete was `erased` while the original held its rows, and the next adoption brought all 60 back. A drop and a new adoption did the same.

**Cause.** The restore forgot the kept originals of the history that it ended, and an adoption knew nothing of earlier deletes.

**Fix.** The restore carries over those that a delete had reached. A second adoption refuses an original from which a delete may have taken rows. To repeat the deletes instead would have taken rows that were written since. [The first fix hid those rows, and failed](hidden-rows-of-a-second-adoption.md).

**Cost.** A drop and a new adoption no longer take back a mistaken delete. A copy under another key does. So does `backups copy`, which exists for that; no delete is `erased` while a backup holds its rows.

**Test.** `TestARepeatedDeleteWaitsForTheOriginalsOfALostHistory`, `TestOnlyItsTagsShowThatAnOriginalLacksErasedRows`.

**A twin,** from a model's lead. A delete of all time has the same record as a drop, so the next adoption brought all its rows back. Now only a remembered order to drop frees an original, at either level. The cluster remembers 10,000 orders, after which a dropped original needs a copy too. `TestTheRowsOfADeleteOfAllTimeDoNotReturn` failed without it.
