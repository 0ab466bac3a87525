# `LIMIT` over a cut subquery gave later rows

**Found** by a tester (a model).

**How it showed.** With a range only on the subquery, `LIMIT 3` gave the second to the fourth hour.

**Cause.** A page of filled steps was taken to be fixed. With no start, the steps begin at the first row, which the cut had removed.

**Fix.** Such a page counts as shifted.

**Cost.** It is refused.

**Test.** `TestStepsWithNoStartDoNotBeginAtACutWindow`.
