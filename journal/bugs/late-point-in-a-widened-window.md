# A late point remade a widened window from a part of its points

**Found** by a tester (a model), by reading.

**How it showed.** A middle tier had expired, and the raw rows had not. A delete with `--cut-windows widen` emptied a frozen window of the top tier. A late point was then taken, and the window
came back with it and one of its two neighbours, and was called whole. The model of points lets widened points come and go, so it saw nothing.

**Cause.** From level 4 a frozen window with no row takes writes, since it is held to have had no point. Level 3 refused the write.

**Fix.** A widened delete seals the frozen windows that it cuts, as a restore's delete does. They refuse writes while a table below has rows there. The raise does so for the deletes that it remembers.

**Cost.** Such a backfill needs a reopen.

**Test.** `TestALatePointDoesNotRemakeAWidenedWindowFromAPart`.
