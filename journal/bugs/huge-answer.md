# One query's answer could take any amount of memory

**Found** by a tester (a model): in `one-query-with-a-huge-answer`, a `groupBy` name of 256 KiB in 20,000 rows made an answer of 5 GB, with only the read right.

**Cause.** Answers were bounded in rows and never in bytes, and the budget of replies counted none as more than 128 MiB.

**Fix.** An answer's tags and names are counted as each row is made, and past 64 MiB the query is `invalid`. A large reply counts in full.

**Cost.** An answer of 200,000 rows may have 335 bytes of tags in each.

**Tests.** `TestAnAnswerIsBoundedInBytes`, `TestALargeReplyCountsInFull`.
