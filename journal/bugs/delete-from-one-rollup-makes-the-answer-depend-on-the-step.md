# A delete from one rollup made the answer depend on the step

**Found** by a tester (a model): `delete-from-one-rollup-makes-the-answer-depend-on-the-step`.

**How it showed.** After a day was deleted from the daily rollup, the raw table had 576 points by the hour and 288 by the day.

**Cause.** Both rollups stayed whole.

**Fix.** From level 6 such windows are marked as a widened delete's are, if another rollup has files there. The raise marks those of the deletes that it remembers. To refuse the delete would have broken a documented order. To take the points for deleted everywhere would have emptied the history of whoever frees a fine rollup and keeps a wide one.

**Cost.** A step that only the thinned rollup fits is refused. Level 5 keeps the fault.

**Tests.** `TestADeleteFromTheDaysLeavesTheHoursToAnswer`, `TestADeleteFromTheHoursLeavesTheDaysToAnswer`.
