# After an upgrade, old windows that lacked points were called whole

**Found** by a tester (a model).

**How it showed.** `old-first-window-is-called-whole`: a day counted 6 of 24 points. `old-gap-is-called-whole`: 60 of 174.

**Cause.** The raise to level 3 looked for expired spans that were not frozen. The old rules join each expiry to the one before and freeze all of it, so none
was left to find.

**Fix.** The raise to level 4 vouches for a frozen window only if its chain was set before any of its rows could go. See [Whole only on evidence](../wholeness.md).

**Cost.** Level 4. Some right windows are no longer called whole, until `keelson policy vouch`.

**Test.** `TestTheFinishVouchesForFrozenWindowsOnlyIfTheRollupCameBeforeTheirExpiry`, `TestTheRaiseMendsOrDisownsTheRecordsOfLevel3` and
`TestHistoriesThatAreRaisedFromLevel3`.
