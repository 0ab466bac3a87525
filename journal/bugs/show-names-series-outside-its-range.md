# SHOW named series from outside its range

**Found** by a model, as a twin of the range that counted all of an expired window.

**How it showed.** `SHOW SERIES WHERE time >= 6h` named a turbine whose only point was at midnight, once that day had expired.

**Cause.** It listed every row of a window that its range cut.

**Fix.** A series that only a cut window shows is placed by the first and last times of its fields. If one is in the range it is named, and if all lie on one side it is not.

**A fault of this fix,** found by a tester (a model): `one-alarm-refuses-every-variable`. One series of strings in the cut hour refused every `SHOW`. The doubt is now weighed last, and counts only if that series would add a row.

**Cost.** If the range lies between a series' first and last points of one window, or the window has not recorded them, a statement that would name it is refused.

**Tests.** `TestShowNamesNoSeriesFromOutsideARangeThatCutsAWindow`, `TestADoubtfulSeriesRefusesOnlyTheShowThatItCouldChange`.
