# Expired tables did not count toward a token's limit

**Found** by a tester, with the case `expired-tables-do-not-count-toward-a-tokens-limit`. Under a limit of 3, six tables had points at once.

**Cause.** The count went by files, while the door let in any table with a schema, which outlives its files.

**Fix.** The door goes by files too.

**Cost.** None.

**Test.** `TestATableWhosePointsHaveExpiredIsCountedAsNew`.
