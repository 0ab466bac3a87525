# A backup's list of tables can miss one

**Found** by the model that wrote the list, which noted it as a limit. It is **open**.

**How it showed.** A table was made, and emptied by a client's own removals, between a backup's state and its hold. The hold kept those objects, and a later delete on that table was called erased all the same.

**Cause.** The list took the tables that had files, and those that a delete had reached. A removal left no record.

**What failed.** To list every table that level 8 has marked as emptied did nothing, since a client's removal marks only a table that a pattern matches: others may come and go in any number. The tombstones would tell, but a paged reader does not hold them, and every replica must reach the same list.
What is left to try is one index in the state, of the last removal that emptied a table. A hold from before it would then list no tables, and so hold up every erasure.

**Test.** `TestABackupHoldsUpTheErasureOfATableThatAClientEmptiedBeforeItsHold` is expected to fail.
