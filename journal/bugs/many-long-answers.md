# A hundred ordinary queries passed 2.5 GiB

**Found** by a tester (a model), with `many-queries-with-long-answers`. 250 calls of `ListTagValues` did the same.

**Cause.** A query reserved about 4 MiB, and asked for more only if it had several series. Its rows, and the names of a listing, were never counted.

**Fix.** An answer takes memory from the queries' 1 GiB as it grows. If none is free it gives all back, and waits its turn as a large query, whose reservation holds any answer.
So no two queries wait for each other, and a middling one does not pay for a large reservation while there is room.

**Cost.** Many long queries at once are `overloaded`, where they used to be run.

**Test.** `TestALongAnswerNeedsRoom`.
