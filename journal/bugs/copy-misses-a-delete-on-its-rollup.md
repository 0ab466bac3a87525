# The copy of a raw table misses a later delete on its rollup

**Found** by a tester (a model), by reading. Another model reproduced it on real processes. It is open.

**How it showed.** After a backup, the raw rows expired, and one of two turbines was deleted from the rollup, which then counted 90 points. The raw table's copy from that backup had all 180, and the command named no delete.

**Cause.** `CopySource.LaterDeletes` takes only the deletes on the copied table and on those that it is made from.

**Why it is open.** No fix was tried. A restore keeps such raw rows on purpose, but it says so, and their retention takes them again. A copy has no retention.
To repeat the delete needs the tables that were above the copied one when it was ordered, and their windows. An erasure records neither, so the present state gives them only while that rollup exists. A full fix needs them recorded, or read from the orders as a restore does.

**Test.** `TestACopyOfARawTableRepeatsADeleteFromItsRollup` is expected to fail.
