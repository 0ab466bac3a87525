# One damaged read broke SHOW TAG VALUES for good

**Found** by a model that tested queries and InfluxQL. After one flipped bit on the way from the bucket, a reader answered 503 to each such statement.

**Cause.** Only the path of `SELECT` dropped a damaged range from the cache.

**Fix.** `Reader.Each` drops it, and every read passes through that. An object that is gone now gets 503 from `/query` too, so that a client asks again.

**Test.** `TestAFileThatCannotBeReadLeavesTheCache`.
