# Short terms starve the last tables

A tester (a model) gave 400 tables a rollup each, on a leader that needed about 20 s to give each a turn, and handed the lead over every 6 s. After 94 s two thirds of the tables had no window, while the first had had 12 runs.

**Cause.** A term's planner woke its lanes in the order of the tables' names, so each term served the same ones. Deletes and retention had the same order.

**Fix.** A new leader sorts its lanes by the index of their last run, which the state already remembers. The same load now gives every table a window in 22 s.

| Option | Why not |
|---|---|
| Keep the index of the last landing in each table's record | It needs a new level and a field for each kind, for what is only an order. |
| Read all remembered runs | There are up to 100,000, and the first window of a takeover would wait for them. Four for each lane are enough, and a cluster with one busy table reads about twelve. |
| Only shuffle the lanes in each term | No table starves, but with a third served in a term, the last of 400 would wait about 15 terms in place of 3. That is arithmetic, and was not run. |
| Sort by the oldest due window | Tables with a long backfill would be first in every term. |

The shuffle stays as the tie-break, by the term. Lanes that have no run among those read would otherwise begin in one order again, and so would those of long deletes, which record a run only when they end.

**Test.** `TestShortTermsGiveEveryTableItsTurn`. Without the fix, three terms serve 1,024 of 3,072 tables' rollups, and 1,445 tables' deletes.
