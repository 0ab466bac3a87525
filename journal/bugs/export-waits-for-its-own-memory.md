# An export of an integral waited for its own memory, in each part

**Found** by a tester (a model), as `export-of-an-integral-is-refused-that-the-release-answers`. On a reader of 256 MiB it was refused, and after [the first fix](export-that-only-just-fits-is-refused.md) it took 13 s.

**Cause.** A read waited 5 s for memory that its own request held. And once an integral was [divided in time](exports-that-depend-on-earlier-rows.md), each part tried the rollup's details again, which had already proved too large.

**Fix.** A request that is in its own way waits half a second. A statement that has fallen back to raw points keeps to those. The tester's three slow exports take 1.6, 0.4 and 0.8 s, where they took 13.3, 2.9 and 7.2.

**Cost.** On a crowded node, an answer that needs over three quarters of the queries' memory is refused sooner.

**Test.** `TestMemoryFromBeforeAMarkIsInItsOwnWayToo` bounds the wait. Only the tester's script shows the second half.
