# A retention of 1,000 years became one of 292

**Found** by a tester (a model): `keep-of-over-292-years-is-cut`. e50b777 has it.

**How it showed.** `SetRetention` took 1,000 years, and points of the year 1700 then expired.

**Cause.** Protobuf's `AsDuration` saturates. A rollup's window and delay, a backup's hold and a query's `every` were cut in the same way.

**Fix.** `api.ParseDuration` refuses what does not fit, as the commands already did. `maxStaleness` may still saturate, which only makes it stricter.

**Cost.** A program that sends such a duration now fails.

**Tests.** `TestMalformedOrdersNameTheirCause`, `TestBadQueriesAreRefused`.
