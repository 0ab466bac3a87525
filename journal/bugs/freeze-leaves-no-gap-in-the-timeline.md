# A freeze of all writers left no gap in the timeline

**Found** at e50b777 by a tester (a model), in Chromium.

**How it showed.** After 13 s of SIGSTOP the same term went on, and the page showed it unbroken.

**Cause.** Only the gaps between terms were recorded.

**Fix.** Each replica notes where the log's clock leaps by over 2 s within a term. That is outside the state machine, so it holds at every level.

**Cost.** A node knows only the gaps among the entries that its process has applied. Clocks that are all set forward look like a gap.

**Tests.** `TestAFreezeWithinATermStaysInItsRecord`, `TestAFreezeStaysInThePagesTimeline`.
