# Take-back passed over the rows of a retention that had been cleared

**Found** by a tester (a model): `take-back-misses-rows-of-a-cleared-retention`.

**How it showed.** At level 3 a mistaken retention took 6 points, and was cleared. A restore brought back the backup's one. `take-back` neither added nor named the other 5, whose objects were there, and `release-sweep` did not ask.

**Cause.** A restore learned what had expired from each table's record in the newest checkpoint. Level 3 forgets a table that has no file and no policy, and the finish of the upgrade recalls its expiry as older than any backup.

**Fix.** It also goes by the runs of retention since the source, or where those are forgotten, by the order that cleared it. Those rows are taken back, and named if their objects may have gone.

**Cost.** None.

**Test.** `TestAClearedRetentionHidesNoExpiryAtLevel3`.
