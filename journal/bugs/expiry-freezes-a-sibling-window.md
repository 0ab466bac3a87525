# An expiry froze a window that waited for a late point

**Found** by a tester (a model).

**How it showed.** `expiry-freezes-a-sibling-window-that-waits`: days were rolled up by 7 and by 30. A late point got 204, and its week counted 7 of 8 for good.

**Cause.** A table expires by its widest rollup's windows, whose edge cuts a window of the other. All of that one froze, though a point across the edge had yet to come up from below.

**Fix.** A span stops one window short of an edge whose cut windows wait for rows. The planner does so at every level, and from level 4 the log does when the expiry lands.

**Cost.** Such a point holds one more window back. At level 3 it holds back the span after it too, and a point that is saved while the expiry is under way can still be missed.

**Test.** `testdata/expiry-cuts-a-sibling-window-that-waits.txt` in `internal/lab/history`, and its twin at level 3.
