# Taking back applied a delete to a merge of later writes

**Found** by `TestManyRestores`, at seed 6001216.

**How it showed.** With a grace of 1 s, points that were written just after a delete were lost. Their merge was named as in doubt.

**Cause.** No checkpoint listed the merge, and its inputs were gone. It was held to every delete of the second before its id, as nothing said which it had heeded.

**Fix.** A merge was made of a state that had its last row, and so has heeded every delete before that row's index. The engine reads that index from the rows.

**The other way round.** A tester (a model) suspected that a lagging compactor's merge could bring deleted rows back, since a delete over a second before its id counted as heeded.
Lag alone cannot: the id comes from the compactor's own copy of the log's clock. Clocks that are set back can, and so can a released compactor that is paused between reading and making the id.
Now a merge is held to every delete of the lost epoch that is later than its last row, whatever the clocks say. Deletes of earlier epochs, and those that the source has obeyed, still go by the clocks:
a copy that was taken back may rank below a delete that it came after.

**Cost.** Taking back reads a merge's times, tags and versions twice.

**Test.** `TestKnownRestores`, `TestAMergeHasHeededTheDeletesBeforeItsLastRow`, `TestAMergeHeedsADeleteAfterItsLastRowWhateverItsIDSays`.
