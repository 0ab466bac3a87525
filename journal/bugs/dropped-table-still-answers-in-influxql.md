# A dropped table still answered in InfluxQL

**Found** by a model that tested the manual. After a drop, InfluxQL added the 9 old points to the 3 of a new table of that name.

**Cause.** The cleared rollup stayed linked, and the planner took the drop for any other loss of raw rows.

**Fix.** A table that has lost nothing since its drop is whole, and a cleared rollup stands in only for expired rows. That fails once the new table expires rows, so level 6 also records the dropped windows. Such a rollup now reads its names from its own files. See [the design](../stand-ins.md).

**Left.** Under its own name, the rollup is in the database of the table that now has its source's name.

**Test.** `TestADroppedTableDoesNotAnswerFromItsRollup` and `TestAWindowStaysDroppedUntilItCountsANewPoint`.
