# A merge of another program's files never landed

**Found** by a tester (a model). It came from [an earlier fix](unconfirmed-merge.md), and was in no release.

**How it showed.** With stock writers, an embedded compactor could land no merge of its own files: "cannot confirm what the merge wrote: the file is damaged".

**Cause.** A writer asked its `model.Confirmer` about every output, and the engine took each for Parquet.

**Fix.** It asks only if its executor owns an input or that output. Any other is checked by its size. The outputs' meta alone would not do, since a compactor could then
swap the engine's files for unreadable ones. A writer that lacks the claim or an input asks, so a lag costs a retry and no check.

**Cost.** None.

**Test.** `TestAWritersExecutorJudgesOnlyMergesOfItsOwnFormat`.
