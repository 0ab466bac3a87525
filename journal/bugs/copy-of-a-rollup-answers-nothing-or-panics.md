# The copy of a rollup answered nothing, or panicked

**Found** by a model that tested the manual. `SELECT power` of a table from `backups copy` gave no rows and no error. `last` was refused, and a range that cut a window took all of it.

**Cause.** Queries knew a rollup by its source, and the copy has none.

**Fix.** A file's shard now says that it holds windows, so single points are refused and `first` and `last` are read. A new copy also records the length of its windows as the table's origin, which needs no new level.

A delete went by the start too, so it took points from outside its range and kept some from inside. It now needs `widen` or `keep` where it cuts a window with rows. That is judged before the log, by the state of the node that takes the order.

**Left.** A copy that an earlier release made has no such record, so there each window counts at its start. A query now reads the last times of its windows, and is refused where they show a cut (`TestAnOlderCopyOfARollupCountsNoWindowThatIsCut`). That misses windows with no last value, a range that lists no file, and deletes.

**Test.** `TestACopyOfARollupAnswersAsTheRollupDoes`.
