# A merge that outlasted its lease was tried for ever

**Found** at e50b777 by a tester (a model), in the code. A test in fake time then showed it.

**How it showed.** A compactor that needed over two minutes for a merge claimed the same files again and again, and landed nothing.

**Cause.** The executor picks by sizes alone, and nothing remembered the failure.

**Fix.** After such a merge the compactor takes only the first inputs, up to half as many bytes. Each merge that lands within a quarter of a lease lets the next be twice as large.

**Cost.** After a long hang of the bucket, a few merges are smaller than they need be.

**What is left.** Two files that take over a lease stay unmerged. Their rows are served and rolled up all the same. A lease that could be renewed would let one compactor hold up a delete for as long as it liked, so none was built.

**Tests.** `TestAMergeThatOutlastsItsLeaseIsMadeSmaller`. `TestTwoFilesThatTakeOverALeaseAreMerged` is expected to fail.
