# A watch stayed on a node that had never reached a writer

**Found** at e50b777 by a tester (a model): `watch-stays-on-a-restarted-reader`.

**How it showed.** The Go client's `Watch` gave no event and no error for 100 s, though its other node was sound.

**Cause.** A node with no bound on its staleness counted its 30 s from the start of each watch, so it accepted every new one. The client took an accepted
watch for a success, and went back to the same node.

**Fix.** The node counts from its own start, and so refuses at once. The client resumes on the next node after a watch has broken, which also gets it away from a node of an earlier release.

**Cost.** None.

**Tests.** `TestANodeThatHasNeverBeenFreshAcceptsNoSecondWatch`, `TestAWatchThatANodeEndsResumesOnTheNext`.
