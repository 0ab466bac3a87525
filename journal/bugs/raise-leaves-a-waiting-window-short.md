# A window that waited at the finish was never called whole

**Found** by the model of points, at seed 7119837 of the histories that are raised from level 3. It was in no release.

**How it showed.** A rollup's own retention had taken a window, and a late point came just before the finish. The window was made again with all of its points, and `wholeUntil` stopped there for good.

**Cause.** A window is judged when it becomes due. The raise made such windows due again only if they already had rows.

**Fix.** It does so too for those that wait, in all series.

**Cost.** None.

**Test.** `testdata/raise-while-an-expired-window-waits.txt` in `internal/lab/history`.
