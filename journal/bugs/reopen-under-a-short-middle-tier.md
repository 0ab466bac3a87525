# A reopen was taken under a tier that dropped the reload

**Found** by a tester (a model).

**How it showed.** `reopen-under-a-short-middle-tier`: the second batch of a reload got 422, and the hour kept 10 of its 60 points.

**Cause.** Only the raw table's retention was checked. The minutes expired as soon as they were counted, which froze the hour again.

**Fix.** The node refuses the reopen if any table that feeds a rollup keeps nothing in the span, and names it. It does so before it proposes, so this holds at
level 3 too.

**Cost.** That retention must be lengthened first.

**Test.** `TestAReopenIsRefusedUnderATierThatWouldDropItsRows`.
