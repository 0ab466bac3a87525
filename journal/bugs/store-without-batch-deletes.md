# Nothing was deleted from a store with no batch delete

**Found** by a tester (a model): `store-without-batch-deletes`.

**How it showed.** The store passed the check at the start, and no object was ever deleted.

**Cause.** It answers 400 with the code `NotImplemented`, and only the status 501 was known to mean that.

**Fix.** The code now counts for every request. A batch that is refused in either way is deleted key by key. To refuse the store would have stopped a running cluster at its upgrade.

**Cost.** On such a store each batch costs one refused request, and then one request for each key, in series.

**Test.** `TestAStoreWithNoBatchDeleteGetsSingleOnes`.
