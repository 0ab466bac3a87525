# Going back doubts rows that had only expired

**Found** by a tester (a model). The last release has it too. **It is not fixed, and no fix was tried.**

**How it showed.** A restore went back past a mistaken retention, and gave up no point. InfluxQL then refused that time, though all its raw points were there.

**Cause.** A restore compares two states. A late point that has since expired leaves its trace only in the rollups, and here a rollup's own retention had taken those windows. So it doubts all that has expired.

A cure would read the commits in the archive, where that still reaches back to the backup.

**Test.** `TestGoingBackPastAnExpiryAloneDoubtsNoRow` is expected to fail.
