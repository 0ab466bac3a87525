# A widened window that retention hid answered with nothing

**Found** by a tester (a model): `expired-widened-window-answers-with-nothing`.

**How it showed.** A turbine that no delete had touched counted 8 of its 12 points, with no error, though the hourly rollup had them.

**Cause.** The planner may read a widened window as if it were whole. A veil was taken out of the whole windows, and not out of the widened ones.

**Fix.** It is taken out of both. That is no part of the state, and so holds at every level.

**Cost.** None.

**Test.** `TestAWidenedWindowThatRetentionHidesIsNotCalledAllButWhole`.
