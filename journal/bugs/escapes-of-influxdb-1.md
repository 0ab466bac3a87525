# InfluxDB 1's text was stored changed

**Found** by a model that tested connectors, and one that tested public reports. An exported field `flow 3"` kept a backslash in its name, and so did a measurement with `=`. In a Windows path, `\t` and `\n` became control characters.

**Cause.** Every endpoint used the grammar of InfluxData's newer decoder.

**Fix.** `/write` and the sections of an export use InfluxDB 1's escapes, and take a tab in a tag. No endpoint reads `1_0` or `0x1p2` as a number any more.

**Cost.** Points that were stored under a name with such a backslash stay under it.

**Test.** `TestTextComesBackAsInfluxDB1ReturnsIt`.
