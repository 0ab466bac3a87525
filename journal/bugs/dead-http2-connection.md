# A dead HTTP/2 connection stopped all ingest

**Found** at e50b777 by a tester (a model): `dead-http2-connection-to-the-bucket`.

**How it showed.** A gateway failed over, and its open connections fell silent. No point was saved for over 100 s, though every new connection worked.

**Cause.** The SDK's transport takes HTTP/2 where it is offered. A request and all its copies then share one connection, and a timeout resets only the stream.

**Fix.** Only HTTP/1.1 is spoken to the store, as Amazon S3 does anyway. Pings were the other way, but a copy would still wait for the ping's timeout. The first write now takes 1 s.

**Cost.** A connection for each request under way, on stores that offer HTTP/2.

**Test.** `TestRequestsNeverShareAConnection`.
