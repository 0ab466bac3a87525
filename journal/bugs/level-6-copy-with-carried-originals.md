# The release of level 6 could not read a promoted copy

**Found** by a tester (a model): `last-release-cannot-read-a-promoted-copy-at-level-6`.

**How it showed.** Its writer was ready, and every query of an adopted table failed.

**Cause.** A copy holds originals under `_keelson/originals/`, where that release does not look.

**Fix.** If the bucket has any, the claim says level 7, so that release exits as it starts. The cluster stays at level 6.

**Cost.** Such a copy cannot be rolled back to that release, which could not read it anyway.

**Test.** `TestNoBuildThatCannotFindACarriedOriginalIsLetOntoAPromotedCopy`.
