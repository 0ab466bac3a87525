# After a move, readers exited at the next restore

Found by a tester (a model) of the operator's tools: `reader-exits-at-a-restore-after-a-move`.

**How it showed.** A cluster was moved to another bucket, and later restored there. Each reader and compactor that had run since the move exited, and named the abandoned bucket as its own.

**Cause.** The search for writers held a copy of the identity from the start of the process, and recording the move changed only the stored one. The check for an emptied bucket, and a leader's check of the claim, had the same copy.

**Fix.** The node keeps the place that its identity names by now, and all three go by that.

**Test.** `TestAReaderThatHasMovedFollowsARestoreInItsNewPlace`.
