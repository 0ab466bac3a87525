# An erasure did not name a copy whose points were only in its rollup

**Found** by a tester (a model). It is a gap in the naming of copies, which no release has.

**How it showed.** A copy's raw points had expired below a rollup. An erasure from the first table said that no object held its rows, while InfluxQL on the copy counted 100 of 100.

**Cause.** Only the copy's own files were looked at.

**Fix.** Each rollup above it is too, with the span widened to its windows. So is the copy of a rollup, whose row is dated at its window's start.

**Test.** `TestADeleteNamesACopyWhosePointsAreOnlyInItsRollup`.
