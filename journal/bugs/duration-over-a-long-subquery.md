# A duration over a long subquery lost time

**Found** by a tester (a model): 17,516 of 17,519 hours.

**Cause.** A subquery's series goes on in a new list after 5,120 rows, and `duration_in` took each list for a series. The time between two lists was lost.

**Fix.** It takes all lists of one series together.

**Cost.** None.

**Test.** `TestADurationOverALongSubqueryLosesNoTime`.
