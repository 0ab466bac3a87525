# A stale reader called a voter safe to stop

**Found** at e50b777 by a tester (a model), by reading the code.

**How it showed.** A reader that last knew a writer as joining said that it was safe to stop, though it might vote by then.

**Cause.** Every member with no vote was safe, however old that news was.

**Fix.** A writer is safe only on a current node's word. A learner with no news from a writer, or with other news than its own roster, says no.

**Cost.** None.

**Tests.** `TestAReaderWithNoNewsCallsNoWriterSafeToStop`.
