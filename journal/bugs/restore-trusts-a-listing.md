# A restore dropped live files that a listing had left out

**Found** at e50b777 by a tester (a model): `restore-on-seaweedfs-drops-live-files` and `restore-trusts-an-empty-answer`.

**How it showed.** 98 of 1,090 files, or all of them, were left out as deleted, and their objects were then swept.

**Cause.** Absence from one listing counted as proof. SeaweedFS ends one early behind empty folders, and S3 may answer 200 with no body.

**Fix.** A listing ends only when asking again brings nothing new. Each file of the source or the newest checkpoint that it lacks is asked for by its key. If one is there, the listing goes on from its folder, or the report says that it had gaps. `audit` does the same.

**Cost.** One request for each file that is really gone, 64 at once.

**Test.** `TestNoFileIsLeftOutOnTheWordOfAListing`.
