# The finish froze the present window of a cleared rollup

**Found** by a tester (a model).

**How it showed.** `finish-freezes-the-present-window`: every live point got 422 once the rollup was set again.

**Cause.** The raise to level 3 froze every window that an expiry touched, whether or not it had a row.

**Fix.** The raise to level 4 thaws the windows in which the rollup has no row, and has what their source holds counted. It does so too where an earlier finish
made the record.

**Cost.** Level 4. That window is not whole, since a part of it has expired.

**Test.** `TestTheFinishLeavesThePresentWindowOpen`.
