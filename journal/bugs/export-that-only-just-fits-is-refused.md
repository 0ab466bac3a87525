# An idle reader refused exports that only just fitted

**Found** by a tester (a model), as `export-of-a-middle-size-is-refused-on-an-idle-node`. Six and seven days got 429 each time, and eight worked.

**Cause.** A read that only just fitted left no room for the first 16 MiB of its text. And a read that waited for memory counted as its own only what its request had taken since the last mark, so it was told that the node was busy, and no shares were tried.

**Fix.** A table that was read at once takes the memory of its encoding before it gives a row, and is otherwise made in parts. To send early instead was tried and dropped: an answer of under 16 MiB could then fail midway. A snapshot counts all of its memory.

**Cost.** Such a table holds three times the memory of its read, up to 17 MiB, or 33 for Parquet.

**Test.** `TestMemoryFromBeforeAMarkIsInItsOwnWayToo`, `TestAnExportThatOnlyJustFitsTheFreeMemoryIsMadeInShares`.
