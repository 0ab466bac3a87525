# A backup's list of tables could miss one

**Found** by the model that wrote the list, which noted it as a limit.

**How it showed.** A table was made, and emptied by a client's own removals, between a backup's state and its hold. The hold kept those objects, and a later delete on that table was called erased all the same.

**Cause.** The list took the tables that had files, and those that a delete had reached. A removal left no record.

**What failed.** To list every table that level 8 has marked as emptied did nothing, since a client's removal marks only a table that a pattern matches: others may come and go in any number. The tombstones would tell, but a paged reader does not hold them, and every replica must reach the same list.

**Fix.** From level 8 the state has one index, of the last removal that emptied a table. A hold from before it lists no tables, and so holds up every later erasure.

**Cost.** A backup during which a client empties a table delays the erasures of tables that begin after it too.

**Test.** `TestABackupHoldsUpTheErasureOfATableThatAClientEmptiedBeforeItsHold`.
