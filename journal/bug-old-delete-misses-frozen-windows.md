# A window that an old delete had missed was called whole

**Found** by the model of points, and excused there.

**How it showed.** Below level 3 a delete does not reach a frozen window. After the finish that window went on counting the rows, and `wholeUntil` passed it.

**Cause.** The raise knew only of the deletes that were still pending.

**Fix.** The raise to level 4 goes through the remembered orders, and stops vouching for the windows that may have been frozen when such a delete came, unless
it has been repeated.

**What failed.** The raise cannot repeat the delete itself. It promises to remove no row, and operators have used such deletes to free raw rows and keep their
rollups.

**Cost.** Level 4. Only the latest 10,000 orders are known. The rows stay until the delete is repeated.

**Test.** `TestTheFinishDoesNotVouchForWindowsThatAnOldDeleteMissed`.
