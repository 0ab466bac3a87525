# A body that was cut short got 400, and small writes held large buffers

**Found** by a review (a model) of the server, by reading.

**How it showed.** If a connection failed in mid-body and the answer still got through, as behind a proxy, it was 400, after which clients drop their points.
And a write is charged for its text, but took any buffer from a pool, of up to 32 MiB.

**Cause.** Every error of reading was put down to the gzip. Every buffer went back to the pool.

**Fix.** A failure of the connection is 503. Only a modest buffer that was well used is kept.

**Tests.** `TestABodyThatWasCutShortIsAskedForAgain`, `TestASmallWriteDoesNotHoldALargeOnesMemory`.
