# The copy of a rollup kept windows that the delete had not kept

**Found** by a tester (a model), on real processes.

**How it showed.** A delete with `--cut-windows keep` cut two windows, which were made again. The live rollup counted none of the 160 erased points. Its copy from an earlier backup counted 100, and the command said that they were left out.

**Cause.** The copy spared every cut window of such a delete. The flag only says what becomes of a window that cannot be made again.

**Fix.** The copy spares a window only if the delete's record says that it kept some in that rollup, and the rollup does not show that this one was made again. From level 6 it knows the very windows.

**Cost.** As for a delete without the flag, the copy lacks the series in all of any other cut window.

**Left.** Below level 6, or once the rollup has gone, a delete that kept one of its two cut windows may spare both. One that did not reach the rollup, as after its drop, spares both, as the flag asks.

**Test.** `TestTheCopyOfARollupKeepsOnlyTheCutWindowsThatTheDeleteKept`. No tester has tried the fix.
