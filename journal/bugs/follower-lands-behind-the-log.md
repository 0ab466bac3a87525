# A follower with a slow disk landed behind the log after every snapshot

**Found** by the simulator, in lasting seed 811203384 of ad291e16.

**How it showed.** A rollup was 44 s late, through 8 terms. The only writer that could do the work was offered the lead twice, and was loading one snapshot after another each time.

**Cause.** The log's tail stretches fourfold for a follower that needs it, in entries and in bytes alike. That seed's tail has 2 entries, and some 50 came while a snapshot was stored.
With the default tail it takes over a million small entries during one load.

**Fix.** While a live follower is loading, the count of entries may use the memory that their bytes leave. The most that the tail can take is as before.
A follower also fetched a second snapshot if the leader's request crossed its word of the first. It now ignores such requests for a round trip.

**Test.** `TestAWriterWithASlowDiskCatchesUpFromOneSnapshot`. The seed itself has since been redrawn.

**The other seed,** 811201872, was the checker's mistake. It called five copies of a long append in a second a pile. They went to five processes of a follower that kept crashing, one to each. The check now counts for each process.
