# One corrected string made text of a field in points.sql

**Found** by a tester (a model): `duckdb-after-a-corrected-string`.

**How it showed.** One of 99 floats was written as `"n/a"` and then corrected. DuckDB gave 10 as the minimum and 99 as the maximum, of 2 to 100.
The same run lost whole series to a tag that the script's macros did not name.

**Cause.** A column's type comes from all stored rows, hidden or not. And the script left it to its user to list the tags.

**Fix.** A field that has both keeps its strings in `F::string`, and `points` ranks the two columns together. The script takes the tags from the footers.

**Cost.** Each row carries a map of its tags.

**Test.** `TestTheDocumentedScriptReadsAFieldWhateverItsColumnIsCalled`.
