# A rewrite's copy stayed in the bucket if a merge had replaced its input

**Found** at e50b777 by a tester (a model), by reading. A test in fake time then showed it.

**How it showed.** The copy was neither listed nor condemned. Outside the swept prefixes it stayed for good, with rows that a later delete would be said to have erased.

**Cause.** Only a job that did not land named what it had written in vain, and then only the outputs of its result.

**Fix.** A job names every upload that its result leaves out. From level 4 the log condemns those when a rewrite lands, too.

**Cost.** None. Below level 4 such a copy of a job that lands is still left to the sweep.

**Test.** `TestACopyThatAMergeHasMadeNeedlessIsDeletedWithNoSweep`.
