# A test of a small reader failed now and then

**Found** by CI, twice: `TestStepsOfMorePointsThanFitInMemoryAreAnswered` got 429.

**Cause.** A node's budget follows the live heap of its process. Beside other parallel tests, a reader of 256 MiB had a limit of 10 MiB for queries, where alone it has 68. New tests with large tables made that likely. A first guess, starved cores, was wrong: alone it passed 160 runs of 160 on crowded ones.

**Fix.** The three tests of that package which start a small node in their own process no longer run in parallel. Their assertions are unchanged.
