# A write that a drop had overtaken gave the table its old bucket

**Found** by a model that read how level 4 orders writes. A table was dropped while a write from the bucket `test` was being uploaded. The drop took the
write's rows, and the empty table then answered `prod` with 422. It happened in 25 of 40 plain races.

**Cause.** A change's rows stand at its `AsOf`, but its origins were recorded where it landed, after the drop.

**Fix.** If the drop has finished, the write is built again without the table's rows, and `txn` then names no origin for that table. If it is
still pending, the log takes the change, so from level 5 the log records no origin for a table that a later delete has emptied.

**Tests.** `TestAWriteThatADropHasTakenGivesItsTableNoBucket` and `TestADropThatOvertakesAWriteTakesItsOriginToo`.
