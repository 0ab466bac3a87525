# A range counted all of an expired window that it cut

**Found** by a model that tested queries. Ten minutes counted 60 points, and `last` gave a later value under a false time. The manual allowed it.

**Cause.** The planner widened a range to whole windows.

**Fix.** A plan covers just the range. A cut window is taken or left if its first and last times allow that. Otherwise a statement with steps loses the cut step and says so, and any other is refused. A lone `min` or `max` says that its time is a window's. See [the design](../stand-ins.md).

**Two faults of this fix,** found by a tester (a model). It first ran the statement again with a narrower range. A rate in a subquery then lost its earlier step, so the second day's energy was too low. Graphs with their range or step only in a subquery were refused. The range now stays as it is, and each series follows which of its rows depend on the cut window. `TestEachRowOfACutRangeIsWhatTheRawPointsGave` compares 1,500 drawn graphs before and after expiry.

**Cost.** A panel of one number over `now() - 90d` is refused once its start has expired, until it gets a round start.

**Test.** `TestARangeNeverCountsAllOfAWindowThatItCuts`.
