# Numbers among strings became strings

**Found** by a model that tested the manual's limits. In a field with both, `first`, `last`, `mode` and `distinct` gave the number 4 as the string `"4"`.

**Cause.** InfluxDB's evaluator had one type for each column.

**Fix.** The new evaluator needs no such type, so each point keeps its own.

**Test.** `TestANumberAmongStringsStaysANumber`.
