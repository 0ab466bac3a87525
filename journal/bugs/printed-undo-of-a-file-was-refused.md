# The printed undo of a policy file was refused

**Found** by a tester (a model): `printed-undo-of-a-policy-file-is-refused`.

**How it showed.** The new rollup was called the only record of points that the same undo would have shown again.

**Cause.** The check counted every veiled span.

**Fix.** It counts only those that stay veiled. If the undo of a retention would help, the refusal gives the longer command.

**Cost.** None.

**A twin.** The random histories that go through the pairs of mistakes found the same refusal where a drop of the raw table had frozen the windows. The check now goes by what that drop has kept.

**Test.** `TestANewRollupIsUndoneWithTheDropThatHasFrozenIt`, `TestARollupAndTheRetentionThatHidesItsPointsAreUndoneTogether`.
