# Panels of one number were refused though their value was known

**Found** by a tester (a model), in the fix for ranges that cut an expired window. Three panels of the sample dashboard were among them.

**Cause.** Any statement with no step was refused if a cut window had points on both sides of its range's edge.

**Fix.** The totals are computed between the cut windows, and each group's row in those windows is then weighed. It changes nothing if it lies outside the range, if it cannot beat the `min` or `max`, if the `first` or `last` lies elsewhere,
or if a statement around it only counts the groups. A tie gives the value, and a message about its time.

| Rejected | Why |
|---|---|
| Give the `mean` or `sum` of the narrower range, with a message | It is the answer to another question, and most clients show no message. |

**Left.** A `count`, `sum` or `mean` is still refused, and so is a `max` that may lie in the cut window. Two sets of points with the same sums give different answers there. So the sample dashboard now takes its highest power from steps, and ranks vibration over the last 10 minutes.

**Tests.** `TestATotalIsAnsweredWhereACutWindowCannotChangeIt`, `TestEachTotalOfACutRangeIsWhatTheRawPointsGave`, `TestTheSampleDashboardIsAnsweredFromAnyStart`.
