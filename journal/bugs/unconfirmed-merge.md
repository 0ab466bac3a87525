# Nobody looked at what a merge wrote before its inputs went

**Found** by its authors, who [wrote it down](../identity.md) as a limit. Two cases of a tester (a model) then lost rows through it: see [uploads](upload-on-too-little-evidence.md).

**How it showed.** A merge whose object was missing, cut short or not what it stated landed all the same, and its inputs were deleted after the grace.

**Cause.** The log took the compactor's word, and the compactor the store's.

**Fix.** The writer that feeds a compactor holds a landing back until it has read, by its own way to the bucket, the end of each output. With a `model.Confirmer`, as the engine is, it also
compares the footer's rows and span. That is outside the state machine, so it holds at every level.

**Cost.** Two small reads for each output, on a writer. A compactor whose writer cannot read the bucket lands nothing, and `status` names the job as failing.

**What was left.** A compactor could still [forge or drop rows](forged-merge.md).

**Tests.** `TestAMergeEntersTheLogOnlyOnceAWriterHasSeenItsOutput`, `TestAMergeIsConfirmedOnlyAsWhatItIs`.
