# The undo window

The tester is a model, and had not written the undo window. It tested for about 25 minutes.

## What was tried

About 170 random histories ran on real processes, each on a chain of three tables, and were compared window by window with a record of their own. They mixed writes, late points, overlapping deletes,
`--erase`, drops, reopens, pauses, clearings and shorter retentions, and undid those in random order. Some ran through restarts of the writer, and some through restores.

Single trials covered the roll from the last release and its finish, backups and copies from within a window, going back and forward again, and retentions that were shortened and lengthened.
A window of 20 s outlasted 25 s in which all writers were down or frozen. Once a delete was called erased, no data object of its tables held its tag.

Wrong clocks were not tried. Paged readers and adopted files met only the cases that existed.

## What was found

| Find | State |
|---|---|
| A job that landed just after an undo [lost the rows that had come back](../bugs/undo-withdraws-the-rows-it-brought-back.md). | Mended. |
| InfluxQL listed a dropped table for the whole window. | Mended. `ListTables` still names it, since it has files. |
| The longer `keelson undo` that a refusal gave was often refused in turn. | Mended. |
| To undo the setting of a rollup removed the only record of expired points, and the question showed nothing of that. | It now warns. The rows still go at once. |
| After a restore to between an order and its undo, the order becomes final again. A drop cannot even be undone there. | The restore now says so, and what to do. To repeat the undo would be better. |
| Once two links of a chain are dropped, a later delete does not reach the upper one. If that delete is final, that drop cannot be undone, and the delete waits for it. | Not mended. The refusal and `status` name the order. |
| `history` gives a deadline even for an order that something keeps from being undone for good. | Not mended. |
| Another tester repeated a hidden delete with `--erase`. That warns that no row matches, though it removes the hidden rows for good. | Not mended. |

The model of points lets an expired raw point show again under a retention that keeps it, whether or not the expiry was final. So it would miss one that returns after a final expiry, and one that stays hidden after a longer retention.
Five trials on real processes found neither.
