# A window over hidden rows counted deleted points

**Found** by a tester, before any release had the undo window. Its recorder saw only one odd refusal, under two rollups whose windows do not divide each other.
The same steps under one rollup, which was paused, gave a count of 60 for 59 points after a delete, and 59 for 60 after an undo. Both answers were labeled linearizable.

**Cause.** Retention only hides the raw rows that an undo may need. Queries are told that those have expired, and that their windows are frozen. The planner reads a frozen window that is not whole if no other table has points there, since that is the best there will ever be.
But these windows are made again after a delete or an undo. Until then the planner read the old ones.

| Option | Verdict |
|---|---|
| Read the hidden raw rows for such a window | It is exact and refuses nothing. But one query would need two listings of the raw table, with and without its hidden rows, and its caches would have to tell them apart. A second tester, who met the bug in six of nine random histories, built it as [a patch](../read-hidden-rows.patch). That passed 13 histories, but the refusal had landed first. |
| Call the window surplus | The planner sets aside a window that has no selected row. After the undo of a delete that emptied it, that gives a wrong answer. |
| Refuse until it is made | This was chosen. It lasts as long as the rollup is late or paused, and holds for all series, though the delete may have named one. |

A cleared rollup had the same fault, and answered with a point that was overwritten after the clear. It never catches up, so those windows are told as surplus, as they are once the rows have gone.

**Tests.** `TestAClearedRollupThatMissedAChangeOfHiddenRowsIsNotRead`, `TestAWindowOverHiddenRowsCountsNoDeletedPoint` and `TestAWindowOverHiddenRowsLacksNoPointThatAnUndoBroughtBack`.
