# Of two adoptions at once, the earlier file could win

**Found** at 13e2537 by a tester (a model): `two-adoptions-at-once-let-the-earlier-file-win`.

**How it showed.** About one pair in 400 had the value of the file that is listed first.

**Cause.** A run kept the ranks that it had reserved, after another had saved an earlier file with a higher one.

**Fix.** A run reserves new ranks whenever it learns of a higher one in its folder.

**Cost.** More reservations while two runs overlap.

**Test.** `TestAFileRanksAboveThoseThatAnotherRunHasSavedBeforeIt`.
