# An adoption on SeaweedFS ended early

**Found** at 13e2537 by a tester (a model): `adoption-on-seaweedfs-ends-early`.

**How it showed.** 992 of 1,090 files were adopted, with exit code 0.

**Cause.** The store calls a page the last behind empty folders. Only the restore allowed for that.

**Fix.** The client asks once more behind each last page, for every caller. An adoption also takes a key once, however often it is listed.

**Cost.** One more request for each listing, but for those of the cluster's records.

**Test.** `TestAListingGoesOnBehindAPageThatIsWronglyCalledTheLast`.

**What failed.** Two scripted stores in the tests ignored `start-after`, and one then listed for ever. They now heed it, as the probe demands of a real store.
