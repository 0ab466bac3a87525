# Missing values passed conditions

**Found** by a model that tested queries and InfluxQL, and one that tested connectors. `WHERE online = false` passed rows with no such field. `WHERE site = "north"`, with the wrong quotes, picked the series with no site.

**Cause.** InfluxQL's library takes a nil beside a boolean for false. Two absent tags were both the empty string.

**Fix.** A missing field is a value of its own type, with which no comparison holds. Two tags are equal only if they are present.

**Test.** `TestAMissingBooleanIsNotFalse` and `TestAValueInDoubleQuotesPicksNoSeries`.
