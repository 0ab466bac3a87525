# A dry run never caught up with a busy archive

**Found** by a tester (a model): `dry-run-never-catches-up-with-a-busy-archive`.

**How it showed.** It printed nothing in 60 s. It now takes 11 s.

**Cause.** It followed the chain one segment at a time.

**Fix.** It asks in steps that double, and afterwards only whether the next segment has come.

**Cost.** None.

**Test.** `TestTheEndOfAChainThatOutgrowsItsReaderIsFound`.
