# A missing object was blamed on the statement

**Found** by a tester (a model): `/query` gave 200 and a statement's error, where the manual gives 503.

**Cause.** Its reason was not among those that another try or another node may mend, and only `Query` tried a newer listing.

**Fix.** `/query` tries once more on a new snapshot, and then answers 503.

**Cost.** None.

**Tests.** `TestAMissingObjectIsTriedAgainAndThenLeftToAnotherNode`.
