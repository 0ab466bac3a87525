# Remedies from before the undo window did not work with it

**Found** by a tester (a model): `full-buckets-runbook-leaves-live-files-with-no-object`, `drop-and-copy-again-is-refused` and `dropped-table-still-pages-as-silent`. Another found that the advice to adopt into another table is refused in turn.

**How it showed.** The runbook for a full bucket left live files with no object for three days, so `audit` failed and no copy could be made. "Drop the table and copy again" was refused for as long. A dropped table kept its metric of the newest point, and paged.

**Cause.** Each was written when a drop or a retention removed files at once, and their tests ran with no undo window.

**Fix.** Every page and error that advises a drop, a delete or a retention in order to be rid of files now says `--erase`: the full bucket, `many_tables`, a second copy, and four errors of adoption. A copy and an adoption share one refusal for a table that is being emptied, which prints the command that ends the wait.
The newest point of a table is taken only from files that came after its drop.

**Tests.** `TestTheRunbookOfAFullBucketLeavesNoLiveFileWithoutItsObject` and `TestTheAdviceForASecondCopyIntoADroppedTableWorks` run the advised commands with the default window. `TestADroppedTableHasNoNewestPointUntilItTakesAnother`.
