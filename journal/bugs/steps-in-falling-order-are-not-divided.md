# An export of many steps in falling order was refused

**Found** by a tester (a model), for over 200,000 steps of one series.

**Cause.** Only rising steps were divided in time, since the filling of a silent series began at its first step.

**Fix.** It follows the order of the answer, and notes each series' earliest value in either. A `LIMIT` and a fill from neighbours still keep steps in one piece, and that stays a known issue.

**Cost.** None.

**Test.** `TestManyStepsAreExportedInFallingOrder`, and the model of the manual, which asks a reader with small parts.
