# points.sql tested a file's path in place of a column named `filename`

**Found** by a tester (a model): `duckdb-filters-a-tag-named-filename`. The released script fails aloud on such a table.

**How it showed.** `where filename = 'a'` counted nothing, and `!= 'a'` everything. A tag named `field` failed every call of `points`.

**Cause.** The script asks DuckDB for each row's path, under a name of its own. DuckDB 1.5 then applies any filter on a column called `filename` to that path. And a macro's parameter was called `field`.

**Fix.** A file with such a column is read by itself, with its path as a constant. The parameter has one of the names that the script reserves.

**Cost.** Such a table takes one read for each file.

**Test.** `TestTheDocumentedScriptTakesNoTagOrFieldForANameOfItsOwn`.
