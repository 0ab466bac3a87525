# A relayed write with no body undid a later delete

**Found** by a tester (a model) of the clients, on real processes.

**How it showed.** A reader of an embedding database was paused. Clients gave up on writes such as `POST /seen?at=...`, and then deleted those rows. The woken reader passed the writes on 20 s later, and up to 11 of 200 rows were back.

**Cause.** A request's age and the answers to `Recheck` travel in the frames of its body. The standard library's proxy makes an empty body nil, and the relay framed only bodies that were not nil.

**Fix.** Every request is framed. That alone would not do, since a handler has no reason to read an empty body, and would never reach the age at its end. So the writer reads an empty body itself, before the handler runs.

**Cost.** A relayed request with no body takes one more round trip, and is refused by a reader that is out of touch, as any other is.

**Test.** `TestARequestWithNoBodyIsVouchedForLikeAnyOther`.
