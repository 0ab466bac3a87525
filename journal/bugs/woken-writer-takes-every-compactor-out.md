# A writer that woke took every compactor out of service

**Found** by a random seed of the simulator, once other fixes had shifted its draws.

**How it showed.** Both compactors had lost the bucket. Each turned unready, and said that others could use it.

**Cause.** A writer ages the learners' reports on a clock that leaves its pauses out. After 11 s of pause it still counted both as able.

**Fix.** After a pause of a second, a writer counts no learner for 4 s. By then every report is newer than the pause, or has lapsed.
The first fix missed a suspended machine, whose monotonic clock stops too. Another seed found that, and the wall clock now counts as well.

**Cost.** A learner that alone lacks the bucket is ready again for those 4 s.

**Test.** `TestWritersThatWakeTakeNoCompactorOutForAnOutageThatAllShare`.
