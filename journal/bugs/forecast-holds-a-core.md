# A forecast or a slow pattern held a core long after its client had left

**Found** by the model that replaced InfluxQL's builder, while it checked the limits. A forecast of 10,000 steps took 25 to 63 s, where the limit was meant to keep it to seconds.

**Cause.** InfluxDB's fit cannot be stopped, and it held one of the queries' cores. It also takes memory for every step between its first and last value, and a subquery's row can lie far before the range. And nothing looked for a hang-up between the matches of a pattern.

**Fix.** The fit is given the numbers of steps, which are counted first. It runs off the queries' cores, one at a time on a node. A hang-up is looked for after each match.

**What is left.** A fit that has begun still runs to its end (`TestAForecastHoldsUpNoOtherQueryAndStopsWithItsClient`), and so does one match. A fit of our own would give other numbers than InfluxDB's.

**Cost.** A fit can use one core beyond the budget, and forecasts wait for each other.

**Tests.** `TestACostlyStatementIsAnsweredOrRefusedWithinTheNodesMemory`, `TestASlowPatternStopsWithItsClient`.
