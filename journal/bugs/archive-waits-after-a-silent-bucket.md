# No write was confirmed for 19 s after a silent bucket returned

**Found** by a tester (a model): `no-write-is-confirmed-long-after-a-silent-bucket-returns`.

**How it showed.** The bucket answered nothing for 22 s, and then every new request. The first write was confirmed 19.1 s later.

**Cause.** A segment's write got seven copies at doubling delays, and then waited for the last to time out. The archive's reads and listings, and a job's reads and uploads, had the same gap.

**Fix.** Those calls get a copy at least every 4 s. The old count now bounds the requests that are open at once, and a new copy replaces the oldest copy. The first request stays, since it may only be slow. The call ends once four requests have timed out, so that a command does not hang for good. The case now takes 0.8 s.

**Cost.** A few more requests to a silent store. A call with no free slot keeps the old rule, since each of its copies ends its only request. The database's own uploads and reads keep it too, since no later write or query waits for them.

**Test.** `TestWorkGoesOnSoonAfterASilentStoreReturns` and `TestAWriteToAStoreThatStaysSilentFails`.

The tester proposed the policy of `Control`. That gives a call up after 4 s and does not recognize its own object, which suits neither a segment of 4 MiB nor a job.
