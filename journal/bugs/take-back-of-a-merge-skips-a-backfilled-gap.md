# Taking back a merge left its points out of windows that take writes

**Found** by a tester (a model): `take-back-of-a-merge-skips-a-backfilled-gap`.

**How it showed.** Two gaps among frozen windows were backfilled, and the files merged. After a restore and `take-back` the rollup counted 3 of 5 points, and the object was named for a window in which it had no row.

**Cause.** The merge was added in one piece. The log thaws a frozen stretch within a file's span only if none of it has a row, so the one window between kept both gaps frozen.

**Fix.** The parts that take writes are copied apart from the frozen ones, as below level 4. The object is named only if a frozen part has rows.

**Cost.** Such a merge is read once for each part.

**Test.** `TestAMergeThatIsTakenBackIsCountedOnBothSidesOfAFrozenWindow`.
