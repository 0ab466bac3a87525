# The copy of a rollup kept windows that the delete had not kept

**Found** by a tester (a model), on real processes.

**How it showed.** A delete with `--cut-windows keep` cut two windows, which were made again. The live rollup counted none of the 160 erased points. Its copy from an earlier backup counted 100, and the command said that they were left out.

**Cause.** The copy spared every cut window of such a delete. The flag only says what becomes of a window that cannot be made again.

**Fix.** The copy spares cut windows only if the delete's record says that it kept one, in that rollup or in one below it. A delete that did not reach the rollup, as after its drop, spares them too, as the flag asks.

**A wrong fix.** At first it went by the rollup's own part of the record, and by its present state for each window. A tester (a model) showed that this took kept windows from the copy of an upper rollup, and after a vouch, a reopen or a new rollup of that name.

**Cost.** As for a delete without the flag, the copy lacks the series in all of any other cut window.

**Left.** The record does not say which of two cut windows was kept, so the copy spares both. `TestTheCopyOfARollupKeepsOnlyOneOfTwoCutWindows` is expected to fail.

**Test.** `TestTheCopyOfARollupKeepsOnlyTheCutWindowsThatTheDeleteKept`.

**Since.** A delete now [records what it took](../delete-records.md), and the raise to level 7 does so for older ones. The record names each kept window, and the test passes.
