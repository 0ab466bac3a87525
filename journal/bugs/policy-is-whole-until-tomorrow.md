# `keelson policy` showed a rollup as whole until tomorrow

**Found** by a tester (a model), after the finish of a restored cluster, where no past window was whole.

**Cause.** The policy's `wholeUntil` begins after the windows that lacked points from the first. Those reached into the present one, so it began, and ended, in the future.

**Fix.** If no past window is whole, it stops at the first that has a row, or at the present one.

**Test.** `TestTheFinishVouchesForNoPastOfARestoredCluster`.
