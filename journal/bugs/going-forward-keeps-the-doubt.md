# Going forward keeps the doubt of going back

**Found** by a tester (a model). **It is not fixed, and no fix was tried.**

**How it showed.** After a restore from a backup and a second one to the old end, all 120 points were back, and their rollup was not called whole. No answer was wrong.

**Cause,** by reading. The second restore takes over what the first one marked as gone. Since [a repeated drop keeps those marks](repeated-drop-ends-the-doubt.md), a reloaded table is hit too.

**Test.** `TestGoingForwardEndsTheDoubtOfThePointsThatReturn` is expected to fail.
