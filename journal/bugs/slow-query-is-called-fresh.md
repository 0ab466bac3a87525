# A slow query on the leader was called fresh

**Found** by a model's review of the server, and by a tester (a model): `slow-query-on-the-leader-is-called-fresh`.

**How it showed.** A query that read for 4 s gave rows that had been deleted meanwhile, with a staleness of 0.1 ms, under a `maxStaleness` of 1 s.

**Cause.** The time spent reading was added to every label but a linearizable one, and the leader confirms every read.

**Fix.** It is added to every label, and then held against `maxStaleness`.

**Cost.** A query that takes longer than its `maxStaleness` is refused on the leader, as it was on a reader.

**Test.** `TestStalenessIncludesTheTimeSpentReading`.
