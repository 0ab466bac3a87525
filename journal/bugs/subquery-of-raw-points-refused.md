# A subquery of raw points was newly refused

**Found** by a tester (a model), after [the new evaluation](../influxql-levels.md): a reader of 512 MiB refused the mean of a product over a million lines, which the last release answered.

**Cause.** A subquery's rows are now held. A series' points give way to them only once its group is done, and here all were in one group. The read also stayed charged for copies that it no longer had, and the rows for a list that might double.

**Fix.** A read keeps only the memory of its finished points. A long series of rows is kept in full pieces, and charged by their size.

**Cost.** A subquery whose series are all in one group still holds 40 bytes for each of its values, beside its points. And a reader of 512 MiB refuses a subquery that fills 4.3 million steps. The last release answered that, if the outer statement grouped by the same tag.

**Tests.** `TestASmallReaderAnswersASubqueryOfAMillionLines`.
