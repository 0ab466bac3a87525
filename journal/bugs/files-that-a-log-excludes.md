# Files that another program's log excludes were adopted

**Found** at 13e2537 by a tester (a model): `folder-above-or-inside-a-lake-table-is-adopted`, `iceberg-table-whose-name-ends-in-data-is-adopted`, `uncommitted-spark-file-overwrites-the-committed`.

**How it showed.** Rows that Delta Lake or Iceberg had deleted were counted, and the file of a failed Spark job won over the committed one.

**Cause.** A log was looked for only right under the prefix, and Spark's lists were passed over as hidden names.

**Fix.** Each file is judged by the logs of all the folders above it. Spark's lists are read. A real stream's log was tried, and a real Delta table. The lists of Databricks, and the Iceberg and Hudi tables, were only imitated.

**Cost.** Six listings for each folder above the prefix.

**Test.** `TestNoPartOfATableWithALogIsAdopted`, `TestOnlyTheFilesThatSparkHasCommittedAreAdopted`.
