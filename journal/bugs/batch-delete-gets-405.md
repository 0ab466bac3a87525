# Nothing was deleted from a store that answers a batch with 405

**Found** by a tester (a model), while it tried the fix for stores with no batch delete.

**How it showed.** Expired objects stayed for good.

**Cause.** Only 501 and `NotImplemented` led to single deletes.

**Fix.** 405 does too. It counts only for a batch, since S3 also gives it to the read of a delete marker.

**Cost.** None.

**Test.** `TestAStoreWithNoBatchDeleteGetsSingleOnes`.
