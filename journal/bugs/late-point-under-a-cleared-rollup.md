# A late point under a cleared rollup expired uncounted

**Found** by a model, as a twin of [the reload after a drop](reload-after-a-drop-expires-uncounted.md).

**How it showed.** A daily rollup was cleared, and a day's morning expired. A point for that evening was confirmed, and the rollup was set again. It never counted the point, which then expired.

**Cause.** A source expires with no regard to a cleared rollup's windows, and that froze the day. A cleared rollup refused no write. The same loss followed if the point came first and the morning expired afterwards,
or if the retention was lengthened and the point went to a day that had wholly expired.

**Fix.** A frozen window that has rows refuses writes, whether its rollup is cleared or not. For points that is checked before the log, so it holds at every level. The log checks it from level 6.
If the point comes first, the leader lets the window expire only as a whole. That is a choice of the planner, so it too holds at every level.

| Rejected | Why |
|---|---|
| Add the late point to the frozen sums | It may overwrite a point that they count. |
| Expire by a cleared rollup's windows at level 6 too | Every table would keep rows longer for a rollup that may never be set again. |
| Refuse to set the rollup again | More points would expire uncounted while the operator waited. |

**What this fix missed,** by a tester (a model). A point could land between the plan of an expiry and its landing, so from level 6 the landing is judged too (`TestAnExpiryThatALatePointHasPassedDoesNotLand`). Level 5 cannot judge it, so there the leader never plans the expiry of a part of a window that a cleared rollup has made (`TestAnExpiryThatALatePointHasPassedDoesNotLandAtLevel5`). Those rows stay up to a window longer. A leader of an earlier release keeps the race.
With two links cleared, only the lower was dirty, so the whole chain is now asked (`TestAMiddleTierKeepsAWindowThatWaitsForAPointFurtherDown`).

**Cost.** A backfill under a cleared rollup's frozen windows needs that rollup to be dropped, or set and reopened. Rows beside a late point stay up to one window longer.

**Left.** Below level 6, a program that commits files and does not ask the door is not refused. A swap of files is never refused for this, since a database must be able to merge the rest of a window.

**Tests.** `TestALatePointUnderAClearedRollupIsCountedOnceThatIsSetAgain`, `TestALatePointThatAClearedRollupCouldNeverCountIsRefused`, `TestAClearedRollupRefusesAFileInAFrozenWindow`.

## A false alarm during a roll

A tester (a model) found a cost during a roll. Nodes of 13e2537 lack this rule, so they report `policy_late` for the rows that a newer leader keeps until their window ends.

Each node works that out from the state, with its own code. It would be silent only if the rows expired, which is the race above, or if the leader paused or changed the operator's policy. So it stays.
`TestAnOldNodeCallsNoRetentionLateThatWaitsForAClearedRollupsWindow` shows it on that release's program, and is expected to fail.

**Since.** Levels 4 and 5 are [no longer served](../levels.md#level-7-and-serving-one-old-level), so what is said here of serving them has gone, with its tests.
