# A restore made final an order that could still be undone

**Found** by reading the known issues against the promise of the undo window.

**How it showed.** In two ways, rows were destroyed with only a line in the report. A backup from before the undo window repeated a hidden delete as final. And a backup in which a later command depended on a drop kept that drop, though another history had undone it.

**Cause.** The restored state has no place for the window, or refuses the undo. The restore went on all the same, and `--yes` passed over its warning.

**Fix.** It refuses and changes nothing, until the request names each such order with `--undo` or `--give-up`.

**A twin.** A tester (a model) restored a backup from before the undo window was raised. The repeat got the backup's 5 s, with no refusal. From level 7 a repeat now gets the longest window of the old cluster's open orders (`TestARepeatedOrderKeepsItsWindowThoughTheBackupHadAShorterOne`).

**What lost.** To keep the order hidden in a state of level 6 needs fields that the release of that level cannot read, and such a restore is the way back to it. To leave the order out by default would bring back rows that somebody wanted gone.

**Cost.** One more flag, and a script that goes back to such a backup stops.

**Test.** `TestARestoreToLevel6MakesNoHiddenOrderFinal`, `TestAnUndoOutlivesTheRestoreOfAStateThatRefusesIt`.
