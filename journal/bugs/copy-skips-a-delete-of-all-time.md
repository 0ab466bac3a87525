# A copy brought back the rows of a delete of all time

**Found** by a tester (a model).

**How it showed.** After a backup, `keelson delete` took a table's rows from the year 1000 to 9999, which is all time. `backups copy` then copied every erased row, and named no delete.

**Cause.** A copy repeats no drop, and it took every delete of all rows for one. The two leave the same record of erasure.

**Fix.** The order tells them apart. A state remembers fewer orders than erasures, and without the order the copy refuses and names the `--undo` that lets it go on.
A restore and an adoption already take no such erasure for a drop without its order.

**Cost.** The copy of a table that was dropped over 10,000 orders ago needs `--undo`.

**Tests.** `TestACopyRepeatsADeleteOfAllTimeAndNoDrop` and `TestACopyDoesNotGuessWhetherAForgottenOrderWasADrop`.
