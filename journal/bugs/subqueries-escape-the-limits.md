# Subqueries escaped the limits on memory and steps

**Found** by testers (models): 22 nested subqueries in `nested-subqueries-outgrow-the-node`, and a year of seconds over hourly means in `steps-over-a-subquery-escape-the-limits`. Each took a reader of 512 MiB past 1 GiB.

**Cause.** InfluxDB's evaluator builds a subquery anew for each function above it, and Keelson saw only what reached the tables. So each level doubled the work, and an outer statement's steps were never counted.

**Fix.** Statements are evaluated [level by level](../influxql-levels.md). The functions of a level share one evaluation of its subquery. Each level's inputs and steps are counted as it is planned, and its memory as it is taken.

**Cost.** The rows of a subquery are held in the queries' memory.

**Tests.** `TestACostlyStatementIsAnsweredOrRefusedWithinTheNodesMemory`.
