# A byte behind a write hid its hang-up

**Found** by a tester (a model) of InfluxDB's clients, on real processes.

**How it showed.** A client that pipelines, or sends a line break behind its body, gave up on a paused writer and sent a correction. The woken writer saved the first attempt over it. No proxy was needed.

**Cause.** The only sign of a hang-up was the request's context. net/http stops reading in the background at the first extra byte, so it never reached the close.

**Fix.** On Linux a write also asks the kernel for the connection's state, each time that it looks for its client.

**Cost.** A few system calls for each write. Other systems still miss such a hang-up after a pause of under a second.

**Test.** `TestAHangUpIsSeenBehindAByteThatFollowsTheRequest`.
