# Two releases found different series in one null folder

**Found** by a tester (a model), in [the fix for DuckDB's null folder](null-folder-of-duckdb.md), before its release: `two-builds-read-a-null-folder-differently`.

**How it showed.** During a roll, a new writer adopted `site=NULL/`. After a correction it counted 180 points, and a reader of the last release 181.

**Cause.** The fix changed what a file means, and was not held back until every node had it.

**Fix.** Below level 6, a file is refused if such a folder gives one of its tags. To adopt it with the value "NULL" would have made the first bug permanent.

**Cost.** Those files wait for `keelson upgrade finish`. The others of the run are adopted.

**Test.** `TestAFolderThatTwoReleasesReadDifferentlyWaitsForLevelSix`.

**Since.** Levels 4 and 5 are [no longer served](../levels.md#level-7-and-serving-one-old-level), so what is said here of serving them has gone, with its tests.
