# The printed vouch misses a window that freezes later

**Who found it.** Recorded runs of repeated restores.

**How it showed.** The command that a restore printed exited 0, and the rollup stayed not whole, since the raw points had expired meanwhile.

**The cause.** A vouch passes over a frozen window that it cuts. The restore printed whole windows only where it could foresee a freeze.

**The fix.** It prints whole windows of every rollup, but for one that is in doubt already, for which that vouch is no evidence.

**The tests.** `TestTheAdvisedVouchEndsTheDoubtOfAWindowThatFreezesAfterTheRestore`.
