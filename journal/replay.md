# Restore by replay

This replaces taking back, which [the earlier entry](restore.md) describes. The last commit that has it is 79c5c2f.

## The problem

A restore began from a checkpoint up to 30 s old, and `take-back` then inferred from the unlisted objects what the lost history had saved.
The bucket did not hold that answer. An object cannot say that its commit was accepted, or where it stood among the deletes.

- In one round the package grew from 1,159 lines to 5,238, and eleven rows of the known issues were about what it still got wrong.
- The runbook had seven steps. After the restore alone, a test that lost every disk had 270 of its 540 confirmed points.
- With 10,000 tables, `take-back` had not finished after almost two minutes.

With the log in the bucket, a restore has nothing to infer. What was left to decide is below.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How is an order undone? | Redo: replay to just before it, and from there apply only what clients saved. | To leave out only the order failed 68 of 211 undos in a prototype, since later merges and expiries have its effect built in. |
| What if a later command depends on the mistake? | Name it, and let `--undo` take its index too. | To refuse with no way on would leave a busy table with no undo: one write that the delete overtook is enough. |
| How does an undo pass an earlier restore? | The report holds all that its restore did to its source, and one function applies it. The redo calls that function again. | To start from the later epoch's checkpoint cannot work, since that has obeyed the mistake. |
| How is a survivor's backup told from one to go back to? | The file of a `--stale` backup ends with a mark, which older releases do not read. | A second flag would have made the old runbook's command lose points: a reader that lags by one entry would be gone back to. To go by whether the backup is held fails for `--keep 0s`. |
| Does the usual restore list the bucket? | No. Nothing is deleted before its intent is archived. It lists only a bucket that may be a copy, or when it goes back. | Ten million objects are 10,000 requests in a row, which is five minutes at 30 ms each. The price is that an object which something else deleted is found by `audit`, and not by the restore. |
| Where may points be missing after going back? | Where the latest state has a newer file or has lost rows since: at most two ranges for a table. | The archive would give the exact changes, but reaches back only for the delete grace, so old backups would need a second method. To doubt the whole past is right, but makes the operator vouch blindly. |
| What of a file whose grace has ended, though its object is still there? | Leave it out and name it. | It was restored and looked at again by `take-back`. Nothing fences a DELETE that is on its way, so it must not be live again. |
| Does a restore finish an upgrade? | Not of a cluster at level 4. | Its other nodes may be of the old release, and that release's own restore refuses a bucket of level 5. |
| How do old rows get out of a backup? | A copy into a new table, by the executor's rewrite. | To merge them into the old table is taking back again. |

## What an undo refuses

In 200 drawn histories, 133 undos were done and 13 refused: six for a write, five for a delete, one for a clear and one for a resume. In the rest the mistake had changed nothing.
Three checks were not in the prototype:

- A writer leaves out the points of a delete that overtook its write, and confirms the rest. Those points are in no entry. The refusal of its first commit is, and the redo names that.
  For this to be complete, a writer must drop points only for deletes below that refusal. It used to take later ones too.
- A client's swap that names an undone delete, or an expiry, has left rows out. The rules only checked that it names enough.
- An order that changed nothing is in no history. If a script sets the mistaken retention again each minute, the redo would obey the first such copy, and the mistake would be back unseen.

## What failed

- **The archive of a restored epoch began at its first checkpoint.** That is enough for a replay, but a redo must cross the entries before it, among which writes are confirmed.
  Every test with a made-up archive passed, and the first one on real processes failed. The chain now begins at the epoch's first state.
- **The first rule for doubts took every row that had expired since the backup for a loss.** A test of the old behaviour caught it: where the later rollup is still whole, it would show a late point by a new file.
- **A backup that was ahead of a broken archive was always replayed onward,** so it could not be restored even by its own index. Random histories found that within 60 seeds.
- **The report gave an old field a new type,** so the reports of 79c5c2f read as damaged, and a delete that one had undone would have been repeated. It was found by listing which fields had changed.
- **A survivor is nearly always ahead of the archive by a few ticks,** and an undo could not pass that gap. A restore now starts from the archive's end unless the gap has changed a file or obeyed an order.
- **Closing the open jobs was moved into the step that begins an epoch.** The recorded histories of old releases then gave other bytes, since their restores are replayed by that step.

## Figures

Three runs at 06d5039, on an idle machine of 32 cores. [The page of figures](figures.md#restores) has the method. The figure for 79c5c2f is from an earlier trial, and was not taken again.

| | Target | 79c5c2f | Now |
|---|---|---|---|
| Every point of 10,000 tables is back, after the restore began | With the writers | Not after two minutes of `take-back` | 47.2, 47.2 and 47.4 s, of which 45 are the watch |
| Every rollup is whole, after that | 30 s | Needs a vouch | 8.9, 10.1 and 10.7 s |
| 10 million files, without the watch | 15 s | Lists the whole bucket | 4.6, 4.5 and 4.3 s |

Nothing was tuned to meet them. The load and the replay run during the watch, so they add nothing to the outage until they take longer than it.
The time for the rollups includes asking for each of the 10,000 in turn.

## What the testers and 6,000 more seeds found

A redo first skipped all maintenance. That emptied a rollup which had landed and was then cleared, even on another table, and a delete on any rollup could block an undo.
It now skips only the jobs of the tables that rollups join to the mistake, and refuses a clear among those by name. The model had excused the loss, since it never saw a window land.
Still open: to make those windows during the undo, so that it need not refuse.

The sweep's hold alone did not keep the way forward after `--to`, since merged files go by their tombstones. `--to` now places a hold, which the sweep's release ends.

## What became of the cases against take-back and the old rolls

Testers (models) had left 34 cases on real processes that use `take-back`, or roll from the first two releases. They were run again with three changes: no `take-back`, a restore to the end of the archive
in place of one from the backup, and `--convert` in place of a roll. Five needed a further change to their set-up, such as where they waited for a checkpoint, spoiled a listing, or read a part of the report that is gone.
The one with a damaged object now counts the points around that object, since a query that covers it fails and names it.

31 pass. Three no longer apply:

| Case | Why |
|---|---|
| A delete is saved while `take-back` uploads | Nothing is added after the writers start. |
| The old retention runs between the restore and `take-back` | The replay brings the longer retention too. The rest of the case passes. |
| 256 backups that were taken at level 2 on this build crowd out the last one | This build does not serve at level 2, and at level 4 it refuses the 257th with the reason. |

`TestTwoRestoresKeepEveryHistoryThatFollowedABackup` keeps the histories on which `take-back` guessed wrongly: corrections beside a held object, after a backfill and after a lost reply; rows loaded after a delete;
a writer that slept through one; an erasure from a rollup alone; and a table's bucket. It loses every disk twice, and compares every point.
