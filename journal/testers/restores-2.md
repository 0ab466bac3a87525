# A second test of restores, with erased originals and a new standby

The tester is a model that wrote none of this. It worked from the manual, on real processes of 4087f352, and read none of the source.

## What was tried

**Random histories.** 60 ran to their end on one writer, each beside a model of the rows that must be there. After every step, the rows of two tables and the sums by window were compared. After every restore, so were a rollup, the repeats that the report lists, and which orders are final.

| Step | Count |
|---|---|
| Restores | 760: 283 to an index, 227 to a backup, 131 to the end of an earlier epoch and 119 to the archive's end. 116 had `--undo`. |
| Deletes and drops | 339 and 85, about a fifth of them with `--erase` |
| Undos | 170, and 85 that were refused, each of a final order or of a drop |
| Orders made final later | 107 by `job deletes --erase`, and 74 by a window of 12 s |
| `backups copy` | 330 |

In 8 histories the grace was 2 s and the sweep was released between restores. In 9 the raw rows could expire, so that the rollup was their only record.
No row was lost, and none came back. The comparison caught both a row that was planted in the model and one that was taken out of it.

**An erased original, uploaded again under its key.** 27 clusters tried the same bytes, another codec, more and fewer rows, another table, and the tag as a field or ignored.
They did so before and after the delete was `erased`, a minute later, after a restore to before the adoption or the delete, after a promotion, after a second delete, and after a delete from a rollup. All those were refused. An upload without the erased rows was adopted.

**`no_sync=true` across `standby add`,** on one writer and on three. Every writer was then killed and lost its disk.

- In 5 runs, a proxy held the uploads of 12 writes until the standby was added, and then held the archive. None was confirmed. In 2 runs without the standby, all 12 were confirmed and lost, as the manual allows.
- In 3 runs under load, the promotion lost no confirmed write. In 2 more it refused, because the mirror's first copy had not finished.
- In 3 runs with `--lose-the-rest`, all 39 writes that spanned the command were kept. Only later ones were lost, and the promotion printed `vouch` commands.

## What was found

The manual says that the cluster "refuses to adopt a new upload to it that has any of the erased rows". At that commit, two uploads were adopted all the same:

| Find | Without the trigger |
|---|---|
| After `drop --erase`, the cluster asks for the original to be deleted, and then says `erased`. The same bytes at the same key are adopted, and all rows are back (2 of 2). The manual also offers a drop as the way to adopt again with other tags, and does not say which rule wins. | After a delete of all time, it is refused. |
| After `delete --tag s=alice --erase`, the same rows are adopted if their column `s` now has another name (9 of 9). | With the old name, it is refused. |

## What was not tried

- The histories had no adopted files, no delete that cuts a frozen window, no copy with `--undo`, and no crash during a restore. The bucket had no versions.
- The model follows the restore's report in one case: an order that was left out with `--undo`, and then met again in a state where it was already final.

## A wrong guess

Seven more histories stopped at a query for raw rows that had expired. The refusal was right, and the script was mended.
