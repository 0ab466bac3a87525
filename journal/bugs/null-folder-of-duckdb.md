# The null folder of an older DuckDB became the tag "NULL"

**Found** at 13e2537 by a tester (a model): `null-folder-of-an-older-duckdb`.

**How it showed.** A later point with no site was counted beside the adopted one.

**Cause.** Only Hive's spelling was known.

**Fix.** `NULL` is absent if the footer names a DuckDB before 1.5.

**Cost.** A file that the last release adopted keeps the value, since its rollups and deletes have it. A node of that release reads it so in any file, so [a new one waits for level 6](two-releases-read-a-null-folder.md).

**Test.** `TestOnlyAnOlderDuckDBSpellsANullFolderAsNULL`.

**What this fix broke,** from a model's lead. A table that had `site=NULL` as a value from level 5 got no site from the same folder at level 6, so one series became two. Such a file is now refused while the table has rows with that value, if an earlier release may have adopted such a folder. A drop and a new adoption give one series. The test is `TestANullFolderIsOneSeriesAcrossAnUpgrade`. It was seen to fail with `NullIsValue` left unset.

The first try went by the table's remembered originals. A tester (a model) showed that those which were handed over lose their table once they are deleted (`null-folder-splits-once-originals-are-deleted`, `TestANullFolderIsRememberedOnceItsOriginalsAreDeleted`). So the table's tags are read now, in each run that has such a file. Its rollups are not searched.
