# A failed merge of expired files stayed listed as failing

**Found** by a tester (a model). The release has it too.

**How it showed.** A merge failed once, and its files then passed a retention that could still be undone. It was listed as `failing` for minutes after the fault.

**Cause.** No compactor takes expired files again, and a failure was dropped from the list only once its files had gone. Under the undo window they stay for 72 hours.

**Fix.** Files that end before the table's cutoff count as gone there.

**Test.** `TestAFailedMergeOfExpiredFilesIsNotListed`.
