# A cluster moved to a copy of its bucket that was behind

Found by a tester (a model) of the operator's tools: `move-to-a-copy-that-is-behind`.

**How it showed.** All writers were restarted on a copy that was 40 s old. They were ready and confirmed writes there, while queries failed with `object_gone`.
Going back split the confirmed points between the two stores.

**Cause.** In a new place, writers wait only until they see each other's witnesses change, which they do in any copy that they share.

**Fix.** A directory records the index that its witness has named: every 10 s, and at a stop. In a new place a writer exits if its witness there names less.

Two other tests of a copy were weighed. The head moves only with maintenance, so it can be 30 s old in a sound bucket. Looking for the newest files' objects
would refuse for ever a cluster that has really lost one.

**The fix's own bug.** CI failed once on it. A writer that was started once more on the old store raised its witness there to what its disk had held all along, and then refused the sound copy
for good. An index now counts only if it is past the end of the log with which the process started.

**What it does not see.** A copy whose `_keelson/` is current and whose data is not, or one taken within 10 s of a crash. `keelson audit` finds both, and the runbook has it.

**Cost.** One small synced write every 10 s on each writer.

**Tests.** `TestNoWriterStartsOnACopyThatIsBehind`. `TestAWriterThatAMoveLeftOnTheOldStoreTalksToNobody` now waits for that witness, and failed 4 of 4 runs without the rule.

**A second fix.** A tester (a model) suspected a store that is slow at the start. If the copy gave no answer in the first 2 s, the writers started without the comparison, and then overwrote the witnesses.
A writer now makes it before it first writes its witness there, and exits then. Such a run [records the new place later](move-to-a-late-store-is-never-recorded.md). `TestNoWriterGoesOnOnACopyThatIsBehindAndAnswersLate` shows it.
