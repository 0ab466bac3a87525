# A move to an unfit store left no way back

**Found** by a tester (a model).

**How it showed.** The writers ran for a few seconds on SeaweedFS with versions, took points, and exited because it is unfit. They then refused the old bucket as an older copy.

**Cause.** A node opens if the test of its store takes over a second, and the move was recorded without its verdict.

**Fix.** A writer records a move, and so takes points, only once the store has passed.

**Cost.** On a slow store, a move waits for one more test of it.

**Test.** `TestWritersCanGoBackFromAnEndpointThatTheyRefuse`.
