# `points.sql` took a column's name for its meaning

**Found** at e50b777 by testers (models): `duckdb-after-a-stray-float-is-deleted`, `points-sql-mixes-names-by-case` and `points-sql-skips-a-packed-file`.

**How it showed.** After one stray float was deleted, DuckDB found none of a field's 100 integers. It added `kW` to `kw`. A field named `_version` let an overwritten value win.

**Cause.** The script joined files by the names of their columns. A rewrite keeps an empty column, which may hold the plain name, and DuckDB's names ignore case.

**Fix.** The script reads each footer, and picks columns by position. It joins the columns of one field, skips empty ones, numbers the names that DuckDB would mix up, and fails on a packed file,
which it used to pass over. Leaving empty columns out of a rewrite would not have helped the files that exist.

**The fix's own bug.** A tester (a model) found that the script then failed for a whole table if any one field was a string and a number in one file: DuckDB's `coalesce` refuses types that its
`union` widens. A boolean beside a float was the twin. The script now widens a field's columns itself.

**Cost.** Each footer is read twice more.

**Test.** `TestTheDocumentedScriptReadsAFieldWhateverItsColumnIsCalled`.
