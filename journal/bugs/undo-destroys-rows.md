# An undo destroyed rows

**The bug.** To undo the setting of a rollup withdrew its rows at once, even where their raw points had expired. The first answer was a warning, which `--yes` passes.
To undo a pause, a clear or a longer retention was of the same kind: the rows between the two retentions went at once.

**Fix.** The first is refused if a row lies in a frozen window, or over veiled points, and names the drop. After the second, the order's record stays for another window, so the rows are only veiled.

**Why the model missed it.** It is never told of a mistake, so it expected the rollup to go. It now looks at a rollup before the undo, for points that its source no longer shows.

**Tests.** `TestUndosThatWouldDestroyRowsAreRefused`, `TestNoUndoRemovesTheOnlyRecordOfSomePoints` and `TestAnUndoThatShortensARetentionDestroysNothingForAnotherWindow`.
