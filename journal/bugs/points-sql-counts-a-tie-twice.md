# `points.sql` counted a point twice after a take-back

**Found** at e50b777 by a tester (a model): `duckdb-after-a-take-back`.

**How it showed.** DuckDB counted 210 points where Keelson had 110.

**Cause.** Take-back adds a merged object's rows with their first versions, so one version of a point is in two files. The script kept every row of a tie.

**Fix.** The file breaks the tie. Points of one file that share a microsecond still all count.

**Cost.** None.

**Test.** `TestTheDocumentedScriptReadsAFieldWhateverItsColumnIsCalled`.
