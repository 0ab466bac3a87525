# Large writes, `no_sync` and the quota

A model that wrote none of this tested it for about 25 minutes, on real processes on a crowded machine.

## What a client that writes points is promised

| Promise | How it was checked | Result |
|---|---|---|
| A confirmed write survives faults, and the loss of every disk. | Writes of 35 MB, with and without gzip, while nodes were killed, paused and cut off from a slow bucket that also failed. Then a restore. | Held |
| A write that got no answer undoes no later delete or correction. | The same clients hung up at random, and at once deleted or corrected those points. | Held |
| A later line wins, and a point counts once. | Each request had every point four times, in different parts. The rollup was compared too. | Held |
| Bad lines cost no others, and are named by their numbers. | Requests of 40 MB to all three versions, with strings of many lines, comments, CRLF, cut strings and exports. | Held |
| `accept_partial=false` saves all or nothing. | The one refused line was in the last part. | Held |
| A sound point gets no status on which agents drop it. | A writer of 512 MiB took 12,000 tables in one request, and four large requests at once. | Held |
| `no_sync` loses points only with the disks. | The loss of every disk, and a planned move. | Broken by the move |

An independent checker also judged two runs, of 3 and of 5 writers, and found no lost point and no wrong answer. Once a rollup took 14 s, on disks whose syncs took 1.5 s while writers were also cut off and paused.
Once a compactor followed a writer of another zone. Three more of its rules broke because it knew neither hidden deletes nor the writers' logs in the bucket. They held with no undo window, and once it passed over those logs.

## Found and mended

- [A planned move lost writes that had `no_sync=true`](../bugs/move-loses-no-sync-writes.md).
- A retention that was set again with `--erase` stayed open to an undo, and the command exited with 0. An operator meets that when the bucket is full, since `status` said to shorten a retention and did not name the flag. The command now makes it final.
- A restore that had lost such writes blamed only refused writes or the bucket, and two pages said that every point is in the archive.

## Seen and left

- After a restore has lost `no_sync` writes, the rollups are still called whole at their times. The restore names their objects. [That has since been fixed](../bugs/lost-no-sync-writes-leave-rollups-whole.md).
- The quota is a count from every 5 s or more, so a burst can pass it. One request of 30 MB took the bucket from 33 to 62 MiB, with a quota of 40.
- A delete with `--erase` of rows that an earlier delete hides says that no row matches, and removes them.

## Nothing found

Eight kinds of restore went back across the drop of a raw table, a rollup that was cleared and set again, and a delete on a rollup from before the upgrade's finish. Each gave the points or the refusal that the manual describes.

Large writes during the roll from the last release, and through the finish, were right too. An old writer still answers them with 413.
