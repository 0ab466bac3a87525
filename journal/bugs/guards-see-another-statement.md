# Arithmetic or parentheses passed the guards, and ended the node

**Found** by three testers (models): `moving_average(power, 1000000*1000000)` in `computed-argument-ends-the-node`, and `pow(2, median((*)))` in `parentheses-pass-the-guards-against-panics`.

**Cause.** The guards saw the statement as it was parsed, and InfluxDB's evaluator folded it afterwards. It then allocated without bound, or panicked on a goroutine of its own.

**Fix.** Statements are evaluated [level by level](../influxql-levels.md). One folded form is checked and run, on the request's goroutine, and every kind of statement recovers.

**Cost.** See that entry.

**Tests.** `TestACostlyStatementIsAnsweredOrRefusedWithinTheNodesMemory`, `TestNoStatementEndsOrHangsTheNode`.
