# The printed undo of a policy file was refused

**Found** by a tester (a model): `printed-undo-of-a-policy-file-is-refused`.

**How it showed.** The new rollup was called the only record of points that the same undo would have shown again.

**Cause.** The check counted every veiled span.

**Fix.** It counts only those that stay veiled. If the undo of a retention would help, the refusal gives the longer command.

**Cost.** None.

**Test.** `TestARollupAndTheRetentionThatHidesItsPointsAreUndoneTogether`.
