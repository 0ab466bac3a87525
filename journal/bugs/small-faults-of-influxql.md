# Four small faults of InfluxQL

**Found** by testers (models), as leads beside their finds.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| `duration_in(x, 1)` did not count `true`, though a boolean is 0 or 1 in any other function. | A state's identity keeps booleans apart, and rollups store it so. | The query adds up both identities. | `TestTheDurationOfOneCountsTrue` |
| Some nonsense was refused with only "unreachable". | The folding of `sqrt('a')` leaves a null, which InfluxDB's code cannot copy. | That is refused first, with its cause. | `TestAFunctionOfConstantsWithNoValueIsNamed` |
| `CREATE DATABASE` as Parquet gave 200 and no bytes. | It describes no columns. | It is refused. | `TestAStatementWithNoRowsIsNoEmptyParquetFile` |
| The refusal for two tables that disagree advised dropping one. | The text | It no longer does, since that rollup may hold the only copy of its points. | None |

**Cost.** None.
