# `take-back` did not end the wait that a restored state brought with it

**Found** by a tester (a model).

**How it showed.** A backup was taken between a restore and its `take-back`, and was restored when no unlisted object was left. Retention took nothing, even after `take-back`.

**Cause.** The backup still awaited the first restore's objects. `take-back` ends the wait only if its own restore has doubted the past, and this one had not.

**Fix.** A restore that leaves no objects ends the wait, and doubts for good what was unchecked, as a release of the sweep does.

**Wrong guess.** The first test released the sweep before the second restore. That made the restore doubt the past, so the test passed without the fix.

**Cost.** The rollups are not called whole in that past until an operator vouches for it.

**Test.** `TestARestoreThatLeavesNoObjectEndsTheWaitOfAnEarlierOne`.
