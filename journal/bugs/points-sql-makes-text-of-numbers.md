# One corrected string made text of a field in points.sql

**Found** by a tester (a model): `duckdb-after-a-corrected-string`.

**How it showed.** One of 99 floats was written as `"n/a"` and then corrected. DuckDB gave 10 as the minimum and 99 as the maximum, of 2 to 100.
The same run lost whole series to a tag that the script's macros did not name.

**Cause.** A column's type comes from all stored rows, hidden or not. And the script left it to its user to list the tags.

**Fix.** A field that has both keeps its strings in `F::string`, and `points` ranks the two columns together. The script takes the tags from the footers.

**Wrong guess.** That the numbers should always keep the field's name. A field of strings with one corrected number then counted 0 (`duckdb-after-a-corrected-number`, by the same tester).
The strings now take the name if no number is among the last values.

**Cost.** Each row carries a map of its tags. Loading the script reads each field that has both.

**Tests.** `TestTheDocumentedScriptReadsAFieldWhateverItsColumnIsCalled`, `TestTheDocumentedScriptGivesAFieldTheTypeOfItsLastValues`.
