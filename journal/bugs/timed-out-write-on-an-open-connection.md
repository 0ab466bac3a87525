# A write that timed out on an open connection undid its correction

**Found** by a tester (a model) of InfluxDB's clients, on real processes.

**How it showed.** InfluxData's JavaScript clients timed out after 5 s on a writer that was paused for 6. The woken writer saved that attempt over a confirmed correction, and an erased point returned.

**Cause.** Those clients report a timeout and leave the connection open, so they seemed to be waiting still.

**Fix.** A node refuses a write that has waited through one of its own pauses of a second or more, with 503. To refuse all that it reads in the second after waking would be simplest. But that fails new requests too, so for HTTP/1 on Linux it asks when the bytes came. This also covers a proxy that hides the hang-up, if the delay was such a pause. The first form missed a new connection with TLS, as a second tester (a model) showed: only the handshake had waited. Its first request now counts from the connection's opening.

**Cost.** A client that was still waiting must send its write again. Over HTTP/2 so must one whose write comes within a second of the pause's end.

**Left.** A writer that is cut off and not paused, a frozen machine whose kernel took no bytes, and a timeout of under a second. [No fix](../no-fix.md#a-hang-up-that-a-proxy-hides) covers those.

**Test.** `TestAWriteThatWaitedThroughAPauseUndoesNoCorrection` and `TestOnlyARequestThatWaitedThroughALongPauseIsHeldUp`.
