# A delete took rows that awaited take-back, and did not ask

**Found** by a tester (a model) in the code, and then shown on processes.

**How it showed.** After a restore, five of a table's six points were in unlisted objects. A delete of their time needed no `--yes`, and said that it matched no row. `take-back` then heeded it, and named nothing.

**Cause.** The guard measures the catalog, and a delete or a drop also reaches the objects that a restore has left.

**Fix.** While such objects may hold saved rows, `delete` and `drop` say so and ask, by the same count as `release-sweep`. They ask for any table, since only an object's footer may show which it is of.

A retention needs nothing. `take-back` names the rows that are past it and leaves their objects, and `release-sweep` then asks.

**Cost.** One more request before a delete or a drop with no `--yes`.

**Test.** `TestADeleteOrADropAsksWhileRowsAwaitTakeBack`.
