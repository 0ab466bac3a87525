# Status was green while every upload was denied

**Found** at e50b777 by a tester (a model): `status-is-green-while-uploads-are-denied`.

**How it showed.** The bucket's policy allowed `_keelson/` and not the cluster's folder. Every write of points failed, and nothing needed a person.

**Cause.** The client kept one run of failures for all writes, and the witness ended it every second.

**Fix.** Each operation on each kind of object has its own run. A writer puts the outcome in its pulse, so every node can raise `bucket_down` or `bucket_fails`.
`KeelsonUploadsFail` pages for a single writer. When one outage ends the others are forgotten, or a kind that is seldom called would keep an old alarm for 30 s.

**A second fix.** A cluster that took no points was still green. Each writer now offers a write that cannot land beside a key of its executor's: every 4 s until the cluster has a file, and then
every 5 minutes. Two fault tests held "the next write outside `_keelson/`" to catch an upload, and now pass over these.

**A third fix.** An idle cluster that had files still showed a new denial up to 5 minutes late. The trials now come every 4 s whenever the number of files has stood still for 10 s.

**What was not done.** `/readyz` does not follow this fault:
a writer that left the load balancer would get no more uploads, forget the fault, and come back.

**Cost.** Those requests, which by that rate come to 3 million a month for five idle writers.

**Tests.** `TestCallsThatWorkHideNoOutageOfAnotherKindOfObject`, `TestStatusVouchesOnlyForWritersThatWouldGoOnSaving`, `TestStatusNamesDeniedUploadsBeforeAnyPointFails`, `TestStatusNamesDeniedUploadsInAnIdleClusterThatHasFiles`.
