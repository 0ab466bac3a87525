# Whole only on evidence

At level 3 a window was whole unless one of twelve places had marked it short. Each was written for one history, so every search found one more. That a source had lost
rows was not even kept with that source: it was copied into the frozen windows of the rollups that existed at the time.

## The model first

The model of points forgot a point once it had expired, and allowed any refusal near a drop. It now holds every whole window against all points that were ever saved
in it, but for those that a user took. With that, level 3 failed 54 of the first 100 seeds. The draws had reached these histories all along.

## The rule

A raw table keeps where it has lost rows, and a rollup where it is whole. One function adds to the latter, and only where the source lacks nothing.

| Choice | Why |
|---|---|
| A window is granted when it is marked, in all series, and not when it lands | A large window lands in many jobs, none of which has all stripes. It is dirty meanwhile, so no answer passes it. |
| A loss is recorded from the table's first row to its last, and joined to the loss before | By files it would be exact, but a steady expiry would add a stretch each second. So an empty window between expired rows counts as lost. |
| Only a rollup's own rows keep a frozen window closed | Partial rows can no longer pass for whole, so there is no other reason to refuse a write. A restore's seal is the exception, and has its own record. |
| A drop is a loss only for the rollups that outlive it | Otherwise a dropped table could never be forgotten. |

## The raise

A wrong record of level 3 looks like a right one. Disowning all frozen history would be safe, and would take `wholeUntil` from every cluster that has a retention. So
a window stays whole if its source still has everything, or if its chain was in place before any of its rows could go: the remembered orders and runs say what
may have expired by the time that its last policy was set. The rest is mended where rows are left, and disowned where they are not. `keelson policy vouch` is the way back, which
an operator would otherwise not have for a frozen window.

Level 3 now plays each known bad history itself, and is raised after every step. That found two things which reading had not: a table that level 3 had forgotten with its expiry,
and a cleared rollup over an earlier reopen. Taking every frozen window for a loss, and for sealed in any restored cluster, each closed or disowned windows after a drop.

## What cannot be told

A restore loses late points that the state never knew of. An object that is left shows where, and otherwise nothing does. The raise knows only the latest 10,000 orders and 100,000 runs.
