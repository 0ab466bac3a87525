# The usual restore named no lost object

**Found** by a review (a model) of the promises.

**How it showed.** It claimed every point, and queries of the table then failed.

**Cause.** It skipped the listing, to save time.

**Fix.** It lists the bucket, names such files, and makes no such claim. They stay in the catalog, so that an object can still be put back.

**Cost.** One request for each thousand objects, partly within the 45 s of the watch.

**Test.** `TestTheUsualRestoreNamesALostObjectAndKeepsItsFile`, which replaces the test that demanded no listing.
