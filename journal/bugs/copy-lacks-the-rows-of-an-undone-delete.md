# A copy lacks the rows of an undone delete

**Who found it.** A tester of orders.

**How it showed.** A backup lay between a delete and its undo. A copy from it had 50 of 100 rows, exited 0, and no flag gave the rest. From a backup within the window of a drop it copied no row.

**The cause.** The copy took the backup's hidden deletes for final.

**The fix.** The command asks the cluster which of those have been undone, and undoes them in the backup as a restore does, along with any that `--undo` names. A copy of no row fails.

**The tests.** `TestACopyHasTheHiddenRowsOfAnOrderThatWasUndoneOrIsNamed`.
