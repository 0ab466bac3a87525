# One refused line stopped the Java client

**Found** by a tester, with the case `one-refused-line-stops-the-java-client`. A stand-in for influxdb-java saved 1,200 of 6,000 points, and undid a correction.

**Cause.** That client ignores the status, and gives a batch up only for one of InfluxDB's phrases. Keelson avoided those in every version, since the clients of InfluxDB 2 hide errors that have them.

**Fix.** Each 400 of `/write` ends with `unable to parse`. No other answer does.

**Cost.** None.

**Test.** `TestOnlyTheFinalErrorsOfVersion1HaveInfluxDBsPhrase`.
