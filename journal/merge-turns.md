# Tables take turns at a compactor

## The problem

With 300 busy tables and a bucket of 80 ms, over 220 never got a merge at 79c5c2f, and status was green. The compactor sorted the due periods by time and
then by name, gave each up to eight merges, and began that order again after 5 s. By then the first tables had new files.

## The options

These were weighed on paper, and only the last was built.

| Option | What goes wrong |
|---|---|
| Never begin the order again | A backfill of 10,000 hours keeps the present waiting until it is done. |
| The period that has waited longest goes first | The same, since each hour of a backfill is a period that has never had a turn. |
| Tables take turns, newest period first | A busy table's past is never reached. |
| Two lanes for each shard, its present and its past, with turns of one merge | Chosen. |

A turn is one merge and not eight, because a late turn finds more files, and the engine merges a small minute in one go. So the cost of a table falls as
the compactor falls behind, and the backlog levels off. In the same case no table is now left out, and the first and the last table both have 23 files after 100 s.

## When a backlog is a problem

Its size says little, since a backfill makes a large one that drains by itself, and each minute's files become ready together. The compactor keeps the
least backlog of each minute. It reports growth when three of those in a row are above zero and rise, and over 1,000 files wait.
