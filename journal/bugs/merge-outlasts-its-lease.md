# A merge that outlasted its lease was tried for ever

**Found** at e50b777 by a tester (a model), in the code. A test in fake time then showed it.

**How it showed.** A compactor that needed over two minutes for a merge claimed the same files again and again, and landed nothing.

**Cause.** The executor picks by sizes alone, and nothing remembered the failure.

**Fix.** After such a merge the compactor takes only the first inputs, up to half as many bytes. Each merge that lands within a quarter of a lease lets the next be twice as large.

**Cost.** After a long hang of the bucket, a few merges are smaller than they need be.

**A second fix.** Two files cannot be cut, and stayed unmerged. A longer lease had been rejected, since it would let a compactor hold up a delete. But the leader may end a claim at any time. So from level 6 a compactor that has run out of time on two files asks for twice the lease, up to 32 minutes, and the leader grants the part beyond 2 minutes only while no delete waits for it.

**Its cost and limits.** A compactor that hangs, and stays a member, keeps others from those files for as long. A merge that a writer cannot check in 2 minutes still does not land, and neither does one that needs over 32. Nor does a slow one below level 6, whose claims have no field for a longer lease.
These break the promise that whatever was saved can be merged, so they are a known issue, with three tests that are expected to fail. They were not tried. Any bound on a lease leaves some merge out, and only a lease that is renewed by progress would not.
A longer check would hold one of a writer's few turns, and so the merges of other tables, for as long.

**Tests.** `TestAMergeThatOutlastsItsLeaseIsMadeSmaller`, `TestTwoFilesThatTakeOverALeaseAreMerged` and `TestALongerLeaseHoldsUpNoDelete`.
