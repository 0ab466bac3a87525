# A reader's status was green while every writer waited for a lost object

**Found** by a tester (a model), after [the search for the newest files' objects](older-copy-that-no-witness-gives-away.md) had been added.

**How it showed.** No table took points and no maintenance ran, and `status` on a reader exited with 0. Each writer raised only its own `not_ready`, which no alert covers.

**Cause.** The leader waited for that check before its maintenance began, and so outside the steps whose lasting failure it reports.

**Fix.** The wait is now such a step. After 30 s every node raises `maintenance_stuck`, and names the object. The same holds for the check after a move of the bucket.

**Cost.** None.

**Test.** `TestACheckThatKeepsALeaderFromStartingIsNamed`.
