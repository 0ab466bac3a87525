# SHOW named series from outside its range

**Found** by a model, as a twin of the range that counted all of an expired window.

**How it showed.** `SHOW SERIES WHERE time >= 6h` named a turbine whose only point was at midnight, once that day had expired.

**Cause.** It listed every row of a window that its range cut.

**Fix.** A series that only a cut window shows is placed by the first and last times of its fields. If one is in the range it is named, and if all lie on one side it is not.

**Cost.** If the range lies between a series' first and last points of one window, or the window has not recorded them, the statement is refused.

**Test.** `TestShowNamesNoSeriesFromOutsideARangeThatCutsAWindow`.
