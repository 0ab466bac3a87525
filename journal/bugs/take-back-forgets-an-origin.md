# A table lost its InfluxDB bucket in a restore

**Found** at e50b777 by a tester (a model): `take-back-forgets-a-tables-bucket`.

**How it showed.** A write from `test` overwrote `prod`'s point, and `prod` was then refused.

**Cause.** Only the log knew a table's origin.

**Fix.** The restore takes the origins from the newest checkpoint. From level 4 a write's file says its origin too, and taking back commits it.

**Wrong guess.** The checkpoint alone seemed enough. In the case, the cluster is lost before one has the table.

**Cost.** A second read of the footer, while a table has no origin.

**Test.** `TestATableKeepsItsOrigin`.
