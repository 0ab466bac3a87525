# `points.sql` failed obscurely on a table with no files

**Found** by a tester (a model).

**How it showed.** DuckDB said that `ParquetMetadata cannot take NULL list as parameter`, which names neither the table nor the cause.

**Cause.** The list of no paths is null.

**Fix.** The script says that the listing has no files. It cannot answer with no rows: it learns the columns from the files, so the user's query would name columns that do not exist.

**Test.** `TestTheDocumentedScriptSaysThatAListingHasNoFiles`.
