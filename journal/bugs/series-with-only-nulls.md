# Series with no point were listed

**Found** at 13e2537 by a tester (a model): `series-with-only-nulls-are-listed`.

**How it showed.** `SHOW SERIES` named a turbine whose adopted rows were all null.

**Cause.** The lists took each row for a point. An adopted file keeps its empty rows, and so do its copies.

**Fix.** They read the cells of a row group, unless it is known that some field has a value in every row.

**Cost.** The first listing of a sparse file, or of one that the last release adopted, reads its fields.

**Test.** `TestASeriesWithNoPointIsNotListed`.
