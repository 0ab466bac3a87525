# A reader on a narrow link cut its connection to a healthy writer

**Found** by a tester (a model). e50b777 has it, and [the sooner pings](relay-waits.md) made it worse.

**How it showed.** On 2 Mbit/s, 20 of 31 writes through a reader got 503, "client connection lost". On 0.5 Mbit/s all did. The Go client had the same fault.

**Cause.** A node says nothing until it has a whole frame of a body, and a frame could have 1 MiB. The ping that this silence caused was queued behind the body.
HTTP/2 then waited for the answer to that ping alone, whatever else arrived.

**Fix.** A node takes frames of 16 KiB, and acknowledges each as it reads it. The relay now watches its connection as the client does, and any byte is a sign of life.
The limits on silence are as they were. All writes now pass on both links.

**Rejected.** Counting what TCP acknowledges. The kernel of a frozen node does that too, until its buffer is full.

**Cost.** A large body has more frames, which was not measured. A node that keeps sending but hears nothing, as behind a proxy that drops one direction, is left after a minute.

**Smaller frames.** Below about 0.1 Mbit/s one frame still took longer than a frozen node may be silent. HTTP/2 lets no node ask for less, but a sender may send less, and a node
acknowledges each 4 KiB. Sending all bodies so cost a reader 75% more processor time, and a writer 30%. So the transport does it until a long body has reached that node quickly, and again after one that has not.
That costs nothing that could be measured, and helps with nodes of earlier releases too.

**Left.** At 20 kbit/s even 4 KiB take too long. A link that was quick, and then falls below 0.1 Mbit/s, fails one request.

**Tests.** `TestABodyPassesALinkThatNeedsSecondsForOneFrame`, `TestFramesAreSmallUnlessTheLastLongBodyArrivedQuickly`,
`TestAPingThatQueuesBehindABodyCutsNoConnection`, `TestANodeThatFreezesDuringALongBodyIsLeftWithinTwoSeconds`, `TestANodeAsksForFramesThatANarrowLinkSoonCarries`.
