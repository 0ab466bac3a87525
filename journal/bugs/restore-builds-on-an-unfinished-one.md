# A restore built on an unfinished one that had gone back

**Found** by a tester (a model), by reading the code. The test below then showed it.

**How it showed.** With the claim lost, the usual restore gave the earlier state, and claimed every point.

**Cause.** A report was taken to show that its epoch had begun.

**Fix.** One that went back counts only if a writer has run after it.

**Cost.** None.

**Test.** `TestWithTheClaimLostNoRestoreBuildsOnAnUnfinishedOneThatWentBack`.
