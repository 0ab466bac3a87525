# A rate in a subquery read outside of the range

**Found** by a tester (a model): in `rate-in-a-subquery-reads-outside-the-range`, a counter's panel gained a row, and its total had none.

**Cause.** A rate reaches a step back, even by a step that it only inherits, and InfluxDB's store clamps that where Keelson did not. A row before the range then stopped the outer function.

**Fix.** Statements are evaluated [level by level](../influxql-levels.md). A subquery reads nothing outside of the range that is asked of it, and a rate of single points never reaches back. A row whose step begins before the range counts in the first step.

**Cost.** None beyond that entry's.

**Tests.** `TestAnswersThatInfluxDBsEvaluatorGetsWrong`, `TestAnswersMeanWhatTheManualSays`.
