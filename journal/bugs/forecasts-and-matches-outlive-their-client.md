# Forecasts and long matches ran on after their client had left

**Found** by a model that fuzzed InfluxQL.

**How it showed.** `holt_winters` over 10,000 steps ran for minutes, and other forecasts waited. One match of a large pattern with a string of 64 KiB held a core as long.

**Cause.** Both were single calls into libraries that take no context.

**Fix.** The engine now has its own smoothing around the library's optimizer, and counts each trial as work, so it shares its core and stops. The lock for one forecast at a time is gone. The starting values and the order of seasons
were read from InfluxDB's source, since the answers must agree. A long text is matched through a reader that ends with the context.

| Rejected | Why |
|---|---|
| Lower the private limit of the library's search from another goroutine | It needs `unsafe`, and is a data race. |
| Let a match watch the request's context | A read's own context ends a moment later, so a match that was cut short could have been cached. |

**Cost.** A text of over 64 bytes is matched without the library's shortcuts. That was not measured.

**Tests.** `TestAForecastHoldsUpNoOtherQueryAndStopsWithItsClient`, `TestOneLongMatchStopsWithItsClient`. `TestAForecastIsInfluxDBs` and `TestAQueryThatIsCalledOffInAMatchLeavesNoResultInTheCache` guard the fix itself.
