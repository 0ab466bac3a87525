# Clocks that were set back shortened a backup's hold

**Found** by a tester (a model): `clocks-set-back-shorten-a-backups-hold`.

**How it showed.** A backup was taken with `--keep 60s` while every clock was ten minutes slow. Once they were put right, its object went early.

**Cause.** The hold's end was counted from destructive time, which had fallen behind and then made that up.
A twin: the hold was dated by the slow clocks, and ids are not, so after a restore it would not have kept its newest files.

**Fix.** From level 4 the next tick counts the hold from the time that elapsed time vouches for, and it is dated as ids are.

**Cost.** None.

**Test.** `TestAHoldThatIsPlacedWhileTheClocksAreSetBackLastsAsLong`.
