# A merge copied rows that had been deleted before its claim

**Found** by a tester (a model), by reading.

**How it showed.** In a test, a compactor picked its inputs, a delete was saved, and the claim followed. Its output held the deleted rows. Had it lost the race to land, it would have outlasted `erased`.

**Cause.** An erasure waits only for the claims that are older than it, and a merge read its inputs as they were when it picked them.

**Fix.** A merge reads them as they are once its claim is saved.

**Cost.** None.

**Test.** `TestAMergeThatWasPickedBeforeADeleteAndClaimedAfterCopiesNoDeletedRow`.
