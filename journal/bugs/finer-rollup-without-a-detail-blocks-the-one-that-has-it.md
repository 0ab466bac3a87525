# A finer rollup without a detail blocked the one that had it

**Found** by a tester (a model). The release has it too.

**How it showed.** A table had a daily rollup with integrals, states and percentiles, and a rollup by the minute with none. Once raw points had expired, all 15 such statements were refused, for a false reason.

**Causes.** A wider rollup's first frozen window within a query is not trusted beside a finer one, since it may have been added after some of that window's points had expired. The minutes had to answer there, and nothing led back to the day.
And when a step lacked a detail, its widest table was blamed, so today's minutes disqualified the days.

**Fix.** Where the finer rollup lacks what is needed, both count their points in that window, and the wider one answers if they agree. Where a step has several rollups, each is asked alone to find whose lack it is.

Going by the rollup's true first window was not enough, since a query may begin there. Going by each rollup's policy would blame the wrong one after `--forget`, whose old windows keep their details.

**Cost.** A query that meets a lack reads up to each rollup once more, and one window of two rollups. No other query changes.

**Test.** `TestAFinerRollupWithoutADetailBlocksNoneThatHasIt`. `TestARollupThatBeganInAnExpiredWindowStandsInForNoFinerOne` fails if the counts are not compared.
