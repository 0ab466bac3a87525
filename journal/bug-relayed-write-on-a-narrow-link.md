# A reader on a narrow link cut its connection to a healthy writer

**Found** by a tester (a model). e50b777 has it, and [the sooner pings](bug-relay-waits.md) made it worse.

**How it showed.** On 2 Mbit/s, 20 of 31 writes through a reader got 503, "client connection lost". On 0.5 Mbit/s all did. The Go client had the same fault.

**Cause.** A node says nothing until it has a whole frame of a body, and a frame could have 1 MiB. The ping that this silence caused was queued behind the body.
HTTP/2 then waited for the answer to that ping alone, whatever else arrived.

**Fix.** A node takes frames of 16 KiB, and acknowledges each as it reads it. The relay now watches its connection as the client does, and any byte is a sign of life.
The limits on silence are as they were. All writes now pass on both links.

**Rejected.** Counting what TCP acknowledges. The kernel of a frozen node does that too, until its buffer is full.

**Cost.** A large body has more frames, which was not measured. A node that keeps sending but hears nothing, as behind a proxy that drops one direction, is left after a minute.

**Still open.** Below about 0.1 Mbit/s one frame takes longer than a frozen node may be silent, and HTTP/2 has no smaller limit. A node of an earlier release still takes large frames.
`TestABodyPassesALinkThatNeedsSecondsForOneFrame` shows the first. Sending frames of 4 KiB would only move the bound, and cost every large body four times the writes. Signs of life while a frame arrives would need a new exchange between nodes. Neither was built.

**Tests.** `TestAPingThatQueuesBehindABodyCutsNoConnection`, `TestANodeThatFreezesDuringALongBodyIsLeftWithinTwoSeconds`, `TestANodeAsksForFramesThatANarrowLinkSoonCarries`.
