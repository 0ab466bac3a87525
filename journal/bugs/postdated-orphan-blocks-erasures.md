# One upload from a fast clock kept every delete from `erased`

**Found** at e50b777 by a tester (a model): `one-postdated-orphan-blocks-every-erasure`.

**How it showed.** A client whose clock was a day fast uploaded a file, and its commit was refused. For a day no delete in any table was `erased`, and nothing said why.

**Cause.** The id could still be committed once the clock reached it, so the sweep could neither take the object nor vouch for anything after it.

**Fix.** From level 4, a pass spends the id of an upload that is older than the horizon and too far ahead to be committed. The next pass finds it spent, and condemns the object. It takes two,
since an orphan must be unknown and barred in one state. Under a declared prefix, a name that reads as over a year ahead is taken for another program's, such as a hash: it stays, and holds up nothing.

**Cost.** A client cannot wait for the clock to reach such an id and commit it then. It gets a conflict. At level 3 the wait remains.

**Test.** `TestAnUploadFromAFastClockHoldsUpNoErasure`. `TestTheSweepTouchesOnlyThisClustersOrphans` demanded that such an upload stay, and now has one that can still be committed.
