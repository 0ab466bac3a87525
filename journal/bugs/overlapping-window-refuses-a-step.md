# A window of 15 minutes refused steps of 20

**Found** by two testers (models), once each in thousands of queries. A replay did not repeat it.

**How it showed.** A table had rollups of 15 and 20 minutes. A query in steps of 20 minutes over expired points was refused, and told to use steps of 15. No answer was wrong.

**How it was repeated.** 48 tables with such rollups, some with few points, were queried while their retention was shortened in steps. Of 125,844 queries, 817 were refused. Those that were read were all of one table.

**Cause.** A rollup freezes only up to its last row. That table's last expired point was at minute 338, so the windows of 20 minutes froze up to 340, and those of 15 up to 345. The raw table counted as lacking points beyond that, probably since a merged file had reached so far.
For minutes 340 to 345, the planner then saw one rollup with a row and another that had not frozen. That is also how a rollup looks that was added after the expiry, and it refused.

| Option | Outcome |
|---|---|
| Trust a rollup up to the end of any window that overlaps its last frozen one | Argued. After a lost file and a vouch, that would leave out points which only the other rollup has. |
| **Ask the window for its first and last points** | Chosen. It costs one more read, only of a query that would be refused, and also answers others that miss no point. |

After the fix, none of 111,798 such queries was refused. That table alone did not show the fault before the fix either, so a test of the planner holds the state, which gives the same refusal.

**Tests.** `TestAWindowThatOverlapsAnEmptyOneBesideItCausesNoRefusal` and `TestAnExpiredWindowRefusesOnlyTheTimesAtWhichItMayHavePoints`.
