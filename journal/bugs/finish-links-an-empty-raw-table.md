# The finish took an empty raw table for a rollup

**Found** by a tester (a model).

**How it showed.** `finish-links-an-empty-raw-table`: a delete from one table erased the rollup of another, which also refused all writes.

**Cause.** The old rules never forget that a table was once a target. The raise to level 3 linked any such table that had no file.

**Fix.** The raise to level 4 keeps that link only if the remembered orders and runs show that the old rollup landed there, and no rollup above has a row from
after it ended.

**Cost.** Level 4. If those orders are forgotten, a true middle tier that is cleared and empty becomes a raw table, and the rollups above it must be deleted
from by its name.

**Test.** `TestAnEmptyTableStaysATargetOnlyIfItsRollupsCountTheSource`.
