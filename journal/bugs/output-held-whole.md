# A job's output had no bound

**Found** by a developer (a model), and admitted in the journal. A rollup that cannot be split further held all of its output, in a buffer that doubled.

**Cause.** An object is uploaded by one conditional request, so it is held until it is whole. Nothing limited that.

**Fix.** An output is kept in pieces and joined once. A call whose unfinished outputs pass 2 GiB fails, so its job is parked and named, and its window holds back the retention.

**Cost.** Such a window no longer lands, even on a machine with the memory for it. At about 4 bytes a cell, it has over 100 million series times fields in one stripe.

**Test.** `TestACallsUnfinishedOutputsAreBounded`.
