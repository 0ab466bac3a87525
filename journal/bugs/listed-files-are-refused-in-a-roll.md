# During a roll, an old node refused files as a new one listed them

**Found** by a tester (a model), as a lead. It came from [an earlier fix](terms-dropped-by-the-api.md), and was in no release.

**How it showed.** A `Commit` in JSON that removes a file with `asOf` or `striping` gets 400 from the third release.

**Cause.** Listings gained both fields at once, and the manual has files removed as they were listed.

**Fix.** Listings and watches leave them out below level 4.

**Cost.** None: that release did not give them either.

**Test.** `TestAListedFileHasNoFieldThatAMemberMayRefuse`.
