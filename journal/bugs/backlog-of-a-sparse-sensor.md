# A small backlog got 503 at every attempt

**Found** at e50b777 by a tester (a model) of the clients: `backlog-of-a-sparse-sensor`.

**How it showed.** 2,040 lines, one in each rollup window, never got in while an upload took 250 ms.

**Cause.** A flush made up to 2,048 files and uploaded 32 at a time, whatever that took, and each retry started from nothing.

**Fix.** A flush makes only as many files as the last upload's speed allows in 2 s, by widening its windows. If its tables alone need more, it uploads up to 256 at once.

**Cost.** On a slow bucket, a sparse backlog makes the windows between its points due again. A writer's very first flush has no measure, and may fail once.

**Test.** `TestAFlushFitsASlowBucket`.
