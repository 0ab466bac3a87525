# A delete records what it took

## The problem

A restore, a copy from a backup and an adoption each bring back rows that a later delete never met. Each worked out again what that delete had taken, from its typed range and from the orders that were still remembered.
A reviewer (a model) counted 39 of the last 319 bug files in that family, more than in any other. Six rows of the known issues were of it, and two testers' cases showed more on real processes:

- A delete cut a window in which its rollup had no file left. It was called `erased` while a raw file held all of its points, since it reached down only to where the rollup had files.
- A restore that could not make a window again repeated the delete with `keep`. A later copy took that for the caller's choice, and counted 60 points of a series that had 30.

The root was that a delete on a rollup meant something that no raw table could express: these points are gone here and above, and stay beside. A restore could keep that only by a delete that *stands* for ever.

## The design

A delete takes points of one raw table, whichever table it names. Its record holds that table, the span of the points, and for each rollup the windows that the caller kept, or that no span can say what went.
`erasures.TakenFrom` turns the record into a span for any table of the family. A restore deletes from the raw table, and asks that function only about a cut window which it cannot make again. It passes the first record on.

The writer asks for the record with a field of the order, so no rule reads the level. A retry across the raise looks its first attempt up, to send the same bytes.

| Choice | Why |
|---|---|
| A delete on a rollup reaches the rollups beside it | Otherwise the tables of one family disagree, and the standing delete stays. To refuse while one beside has rows was weighed. It is safer for a script, but turns an order that was accepted into an error with no way to narrow it. The command asks first instead. |
| It is still refused while a table below has rows | To accept would make a delete that tidies a rollup take raw rows. |
| A restore takes the raw rows that have come back | [An earlier review](review.md) chose against that, since the operator may have restored for those rows. The report lists the delete, and `--undo` keeps them. |
| A restore widens a cut window that it cannot make again | The delete met that window remade or empty, so the old cluster had replaced or lost the backup's row anyway. To keep it brings erased points back. The window is not called whole. |
| The record has no hidden span for each table | The first sketch had one. Nothing read it: for a table that cannot be made again, it is the windows that the span touches, less the kept ones. |
| A wider window is kept only if all that the delete met of it was kept | The old copy kept a day because one minute at its edge was kept, and so brought back the hours that had been erased. |

## Older deletes

The raise to level 7 makes a record for each remembered delete, by the inference that copies used to run each time. Below level 7 the same code runs on demand. It marks what it cannot show, and a copy or an adoption then refuses.
A delete from below level 6 on a table with no remembered rollup is sure only if no order is forgotten, or no run is forgotten and none filled that table, or the table begins with an older raw file. That refuses more than the last release did, which chose to guess there.

An older delete that named a rollup has spared the rollups beside it, and raw rows that a restore brought back. To spread it at the raise would take rows that its caller may have meant to keep, as one who made room in one rollup did.
So only its report changed: it is `pending` while such a table has a file in its range, until another delete takes the same points there. If the table loses them by expiry instead, the old delete does not wait for the grace of those objects.

The rules of level 6 are frozen, so `descend`, `sealApart` and standing deletes could not be deleted. They are in files named `level6_`, which go when that level is no longer served and its deletes are forgotten.

## How it was checked

The model of points has a new step. It copies each table out of a backup, goes back to that backup, and demands that the two show the same points. They may differ only in a cut window that the restored rollup can make again.

| What was tried | Result |
|---|---|
| Four planted bugs | Three were found at once. The model missed the fourth, a record that forgets its kept windows, since it believed a restore that reported a widened window. It now knows which windows a delete was sure to keep, and finds that one in seed 65. |
| The first 200 histories | One found [an older bug](bugs/restore-misses-a-reloaded-point.md) that needs no delete. |
| About 1,800 histories | Two showed a flaw in the argument for widening. A lower rollup had expired when the delete came, and the one above kept its window. The restore widened the lower one, and the upper lost points that the old cluster still had. It now freezes such a window. |
| About 3,300 histories in all | No other copy differed from its restore. In seeds 1091, 2152 and 2543 the restore doubts a window that no given-up point was in, so it is not whole until someone vouches. That errs on the safe side, and is [a known issue](../docs/known-issues.md). |
