# A refused query read as an empty answer

**Found** by a tester (a model): with an expired token, `QueryAsChunk` of InfluxDB's Go client gave no rows and no error.

**Cause.** That call ignores the status, and looks only for the key `error`. Refusals before the handler had Connect's keys alone.

**Fix.** Every such refusal of `/query` has both.

**Cost.** None.

**Tests.** `TestARefusalOfInfluxQLHasTheKeyThatItsClientsRead`.
