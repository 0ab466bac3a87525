# A writer that was often cut off kept no log

**Found** at e50b777 by a tester (a model) of consensus: `writer-that-was-often-cut-off-keeps-no-log`.

**How it showed.** After 36 short cuts of a leader, each during a change of 7 MB, a follower that missed half a second loaded the whole catalog again and again.

**Cause.** The log counted the bytes of every entry that it took, and subtracted only those that a trim found. Overwritten entries stayed in the count. Past 256 MiB every tick trimmed the log to one entry.

**Fix.** An append subtracts the entries that it replaces. It costs nothing.

**Test.** `TestOverwrittenEntriesTakeNoRoomInTheTail`.
