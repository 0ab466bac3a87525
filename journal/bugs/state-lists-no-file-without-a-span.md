# `State.Files` listed nothing for a selection with no span

**Found** by a tester (a model) of the clients, on real processes.

**How it showed.** An embedding database got 0 of 10 files and no error from `node.State`, and all 10 from `node.List`. The manual says that no span means all time.

**Cause.** Only `Node.Scan` and the Go client gave the zero span that meaning. `State.Files` also skipped the checks of a selection, and `State.Coverage` had the same fault with its span.

**Fix.** Both take the zero span for all time, and `Files` refuses what a listing refuses. The engine's queries can ask for just the first instant of 1970, so they widen that one span by a nanosecond.

**Cost.** None.

**Test.** `TestAHeldStateReadsASelectionAsAListingDoes`.
