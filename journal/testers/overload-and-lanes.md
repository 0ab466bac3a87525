# A test of the fixes to overload and to queries

The tester is a model. It ran 2dad36c7 to 9012178c on a crowded machine. **It found no wrong answer and no lost point.**

## Finds

1. **A flood in chunks makes a light sender the heavy one** (from a fix). While rollups lag, such a body counts as 8 KiB. A modest sender had 71 to 76 of about 90 posts refused in each of three runs. With a length, or on the release, it had none.
2. **A stalled table starves the reports of all others** (from a fix). Eight reports that hang on one table's objects hold a lane. An idle reader then refused reports of a sound table, in three of three runs. The release answered them.
3. **A new rollup sheds a modest ingest** (minor, from a fix). Any live job that holds a core for 1.5 s counts as a lag. Another table had 32 of 600 posts refused, and on the release none.
4. **An export of `integral` beside a rollup that keeps it** was refused by a reader of 256 MiB, as some are by the release. 5151fbf7 has ended that. It takes 3 to 14 s, where the release takes about 0.5 s if it answers.

## What held

| What | Compared with | Figures |
|---|---|---|
| Lone `min` and `max`, and equality of tags, with ties, three tiers, corrections and deletes | InfluxDB | 2,583 queries. Some subqueries differed in order. |
| The same with expiry, mixed types and widened deletes | 8fd7eef8 | 1,231 queries. One refusal named another window. See the last lead. |
| Exports with pages, fills and integrals | Single series | About 40 |
| Long pages and fills, also after expiry | InfluxDB | 163, with six documented refusals |
| A wider rollup for a finer one | A raw copy | 1,440 queries, 344 of them refused. Each difference had its warning. |
| Tiers with late points, overwrites, deletes, undos and failovers | The checker | Three runs, 530 s, 241,000 values |

The checker broke three rules, none on values. Audits could not reach readers that had left. A lone `max` of expired points was refused, as designed. No rollup landed for 13.7 s while a reader was cut off, and the load wrote nothing.

## Changed tests that are looser

- Long uploads that hang for all may move the lead twice, from never.
- A refused result, a locked object and sealed keys may send the lead round once, from never.
- A job that the bucket fails may be rehearsed eight times, from never.
- The buried leader's test now shows only that the lag is measured.
- A lone minimum may make one request for raw points, from none.
- A last revision may take 2.5 s, from 2. The head's term is held for `refusedFor`, from a minute.

## Not shown, and leads

- Sixty stalled bodies never made a writer of 256 MiB refuse another, so the cut after 5 s may not have been reached.
- Wider rollups were not tried after a vouch or a delete.
- A query rejoins its lane while it holds a turn. Bursts of 24 reports did not deadlock.
- A last run of 1,753 queries differed from 8fd7eef8 at least four times. Twice only the old build refused, and twice it gave an earlier time. The one that could be checked was right in the new build. The rest went unread.
