# The null folder of an older DuckDB became the tag "NULL"

**Found** at 13e2537 by a tester (a model): `null-folder-of-an-older-duckdb`.

**How it showed.** A later point with no site was counted beside the adopted one.

**Cause.** Only Hive's spelling was known.

**Fix.** `NULL` is absent if the footer names a DuckDB before 1.5.

**Cost.** A file that the last release adopted keeps the value, since its rollups and deletes have it. A node of that release reads it so in any file, so [a new one waits for level 6](two-releases-read-a-null-folder.md).

**Test.** `TestOnlyAnOlderDuckDBSpellsANullFolderAsNULL`.
