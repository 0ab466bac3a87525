# One large `LIMIT` made a reader refuse other tenants' queries

**Found** by a tester (a model): 137 of 243 small panels got 429, over 26 s. The fix for [a stray point](stray-point-breaks-a-limit.md) had caused it.

**Cause.** Each slice that did not fit was cut into narrower ones, also when it was the statement's own rows that filled the memory.

**Fix.** Once it has kept more than a part, a statement with no tags goes on [in parts](exports-that-depend-on-earlier-rows.md). Any other does so, or is refused, as soon as memory is short.

**Cost.** Up to two parts are read twice.

**Test.** `TestALargeLimitIsSentInParts`.
