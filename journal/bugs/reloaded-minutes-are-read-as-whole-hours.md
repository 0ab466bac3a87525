# Reloaded minutes were read as whole hours

**Found** by a model that tested queries. Ten minutes with 10 points counted 60, though the rollup by the minute had them.

**Cause.** Coverage called unreliable all that the target's retention had ever passed. That record reaches back to the earliest instant, and is never cut.

**Fix.** Coverage goes by the windows that are whole and not taken, as `wholeUntil` does.

**Test.** `TestAWindowIsWholeThoughARetentionOnceWentPastIt`.
