# A subquery mixed its series, or split their rows

**Found** by testers (models): `sum-over-a-filled-subquery` gave 48 rows for 6 minutes, and `subquery-splits-the-row-of-a-late-turbine` two half-null rows for one turbine. InfluxDB has both faults.

**Cause.** InfluxDB's evaluator gives a subquery's values in the order that the outer statement wants. Its fill, its limit and its join of columns each assume that a series comes whole.

**Fix.** Statements are evaluated [level by level](../influxql-levels.md). A subquery is computed one series at a time, as if it stood alone, and only its finished rows are merged.

**Cost.** The rows of a subquery are held in the queries' memory.

**Tests.** `TestAnswersThatInfluxDBsEvaluatorGetsWrong`, `TestAnswersMeanWhatTheManualSays`.
