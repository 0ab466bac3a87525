# Equal queries at once killed a reader

**Found** by a tester (a model): in `equal-queries-at-once-kill-a-reader`, 128 queries of 180,000 rows took a reader past 2 GiB.

**Cause.** They shared one read. Each then copied all of its result, on no core of the queries', and asked for the memory afterwards.

**Fix.** The copy is charged every 256 KiB, and a large one waits for a core. That holds for cached results and for InfluxQL too. Reserving the whole result first would have refused queries whose slices have the same rows.

**Cost.** A slice of over 4,096 rows may wait for a core.

**Tests.** `TestASharedResultIsNotCopiedBeforeItHasRoom`.
