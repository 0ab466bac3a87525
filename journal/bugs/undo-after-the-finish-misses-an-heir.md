# After the finish, the undo of a pattern missed the tables that began before it

**Found** by a tester (a model): `undo-after-the-finish-misses-a-patterns-table`. The undo succeeded, and the table lost all 100 rows to the mistaken retention.

**Cause.** Only level 8 records which pattern a retention came from, and the raise did not fill that in. Nor did it mark a table that a finished delete had emptied, so a pattern took it.

**Fix.** The raise does both. An inherited retention has the index of a write, and of no order.

**Test.** `TestTheUndoOfAPatternsRetentionReachesAnHeirFromBeforeTheRaise`, `TestNoPatternTakesATableThatADeleteEmptiedBeforeTheRaise`.
