# A write that outlived its connection undid its correction

**Found** by a tester (a model) of InfluxDB's clients, on real processes.

**How it showed.** A gateway's link failed for 35 s. It closed the connection, and once the link was back it sent the points again and corrected one. Its kernel then sent the old connection's bytes, and those were saved over the correction, 43 s after the hang-up. Telegraf lost a correction in this way.

**Cause.** The hang-up follows such bytes only once they are acknowledged, a round trip later. By then the write was saved.

**Fix.** On Linux the first node acknowledges at once, and waits twice the connection's shortest round trip before the write takes its place. A question to the client, by a status of 1xx, would be surer. But some clients take any status but 100 for the answer.

**Cost.** Two round trips to the client for each write, up to 2 s. That is well under a millisecond within a data centre.

**Left.** If the hang-up itself is lost or comes later than that, the write is still saved. That is [a request that was held up before any node saw it](../no-fix.md).

**Test.** `TestAWriteWaitsForAHangUpThatFollowsItByARoundTrip`.
