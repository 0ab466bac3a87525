# Erased names were still listed

**Found** by a model that tested queries and InfluxQL. `SHOW TAG KEYS`, `SHOW FIELD KEYS` and wildcards named what only deleted or expired points had.

**Cause.** The replicated schema only grew.

**Fix.** From level 6 the leader keeps a witness for each column, and commits a complete list if one has none. A column leaves after two lists. The first only makes writes name it again, since one that raced with the list may have used it.

**Options.** Emptying the schema at each delete would make every node read every footer. One list that any write voids would never land under ingest. Footers are no proof, since a rewrite keeps a column that it has emptied: my first version trusted them for floats, and kept a deleted type.

**Cost.** The leader reads about one file of each table that has lost rows, and again whenever that file changes. To show that a name has gone, it reads all footers of the widest rollups, or of the raw table if only a type has gone. Below level 6 names stay.

**Test.** `TestNamesLeaveWithTheirLastPointAndReturnWithIt` and `TestAColumnLeavesOnlyAfterTwoListsLackIt`.
