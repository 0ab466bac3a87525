# A field of one table hid a tag of another

**Found** by a tester (a model): in `field-of-one-table-hides-a-tag-of-another`, one of two subqueries lost its series.

**Cause.** The names of all tables of a statement were pooled, since InfluxDB's evaluator drops the iterators whose type differs.

**Fix.** Statements are evaluated [level by level](../influxql-levels.md). Each table or subquery resolves its own names and types. Its neighbours in `FROM` decide only for a name that it lacks, and for the columns of a wildcard.

**Cost.** None.

**Tests.** `TestAnswersThatInfluxDBsEvaluatorGetsWrong`.
