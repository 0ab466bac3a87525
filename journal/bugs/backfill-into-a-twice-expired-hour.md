# A backfill into a window that had expired in two tables was called whole

**Found** by a tester (a model).

**How it showed.** `backfill-into-a-twice-expired-hour`: an hour counted 1 of 61 points.

**Cause.** That the raw table had lost rows was kept only as the frozen windows of its rollups, and a write into an empty one erased that.

**Fix.** The raw table keeps its own record, and each landing is judged by it. See [Whole only on evidence](../wholeness.md).

**Cost.** Level 4. A backfill between expired rows is not whole until a reopen, even where the window never had a point.

**Test.** `testdata/level3/backfill-into-a-twice-expired-window.txt`.
