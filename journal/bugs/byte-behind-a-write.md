# A byte behind a write hid its hang-up

**Found** by a tester (a model): a gateway sent a line break or its next request behind a write to a paused writer, gave up, and corrected the point elsewhere. The woken writer overwrote the correction, and brought an erased point back.

**Cause.** The only sign of a hang-up was the request's context. Over HTTP/1, `net/http` watches the socket with a read of one byte, and stops once that has returned a byte.

**Fix.** The context of a request that may change something asks the kernel, with `POLLRDHUP`, whenever it is asked for its error. So the check after the reservation sees it, as do a relaying node and an embedding database that makes its own.

**What is left.** Only Linux has that call. And if a client has sent more behind its write than the socket holds, its hang-up has not reached the node. That is [a hidden hang-up](../no-fix.md) like a proxy's.

**Cost.** A few system calls for each write over HTTP/1.

**Tests.** `TestAWriteSeesAHangUpBehindFurtherBytes`.
