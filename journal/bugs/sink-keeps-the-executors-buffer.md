# A merge landed with other bytes than its executor gave

**Found** at e50b777 by a tester (a model) of the embedding API: `streamer-that-reuses-its-buffer`.

**How it showed.** A `Streamer` passed a buffer to `Finish` and then used it again. The merge landed with the later bytes twice, and its inputs went.

**Cause.** `Finish` copied `Body` only if something had been written before, and never copied `Meta`. So the same executor was safe or not by the size of its output.

**Fix.** Both sinks copy both. **Cost:** one more copy of an output that is passed whole.

**Tests.** `TestASinkKeepsNoneOfTheExecutorsMemory`, `TestAnOutputKeepsNoneOfItsMakersMemory`.
