# Untimed lines were rounded onto each other

**Found** by a model, as what [an earlier fix](untimed-points-on-a-clock-a-few-seconds-off.md) left.

**How it showed.** Two lines with no timestamp were sent in different seconds at `precision=s`, to writers whose clocks were 150 ms apart. Both were confirmed, and one was left.

**Cause.** The stamp was rounded down to the precision, as InfluxDB does.

**Wrong guess.** It was argued that no fix is possible, since clocks cannot agree better than a round trip. But they need not agree. The stamps only have to differ.

**Fix.** The stamp keeps its nanoseconds. The manual had promised the cluster's time to within 200 ms, and never the rounding.

**Cost.** Two untimed requests in one second now give two points, and their fields do not share a row. A client that wants one point for each second must send timestamps.

**Test.** `TestUntimedLinesOfDifferentSecondsBothCount`.
