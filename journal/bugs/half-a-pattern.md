# A table got half of its pattern

**Found** by a tester (a model): `table-that-begins-during-an-apply-gets-half-a-pattern`.

**How it showed.** Of the tables that began during `policy apply`, 28 had a rollup and no retention, or the like.

**Cause.** Each change of a pattern was an entry of its own.

**Fix.** `apply` sends all changes of patterns as one order, which is made or refused whole. Its tables have no rows, so its undo puts their records back.

**Cost.** One more method in the API. Any later order on one of those patterns must be undone with it. Until the upgrade is finished, and beyond 1,024 changes, they go one by one as before.

**Test.** `TestATableThatBeginsDuringAnApplyGetsAllOfItsPatternOrNothing`, `TestEditsOfPatternsAreMadeAndUndoneAllOrNone`.
