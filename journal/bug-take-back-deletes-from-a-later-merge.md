# Taking back applied a delete to a merge of later writes

**Found** by `TestManyRestores`, at seed 6001216.

**How it showed.** With a grace of 1 s, points that were written just after a delete were lost. Their merge was named as in doubt.

**Cause.** No checkpoint listed the merge, and its inputs were gone. It was held to every delete of the second before its id, as nothing said which it had heeded.

**Fix.** A merge was made of a state that had its last row, and so has heeded every delete before that row's index. The engine reads that index from the rows.

**What is left.** A delete that is later than every row, and over a second before the merge's id, still counts as heeded. The merge is named.

**Cost.** Taking back reads a merge's times, tags and versions twice.

**Test.** `TestKnownRestores`, `TestAMergeHasHeededTheDeletesBeforeItsLastRow`.
