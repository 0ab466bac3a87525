# Testing rollups and merges

A model that had written none of them tested the folds, the encoding ahead and the merges for half an hour, on real processes and four crowded cores.
It kept its own record of points. Against that it compared counts, sums, bounds, and the first and last numbers, in a raw table and two tiers. Most checks took a sample of the fields, and the large tables were grouped by site.

## What was tried

No answer was wrong.

| Run | What it had |
|---|---|
| Live, five writers of 256 and 384 MiB | Shuffled lines, churn, sparse fields, strings, integers beside floats, changing scales and over 64 tags. Resends, late overwrites, deletes and undos. |
| 440,000 sums a window, on writers of 2 GiB and 512 MiB | Churn, overwrites, deletes and undos. |
| Faults in those runs, about as a window fell due | A kill, a freeze, a transfer to any writer, failing uploads, and a killed compactor. |
| One to three changes in the last 1.4 s before each window was due | An overwrite, a new field, tag or series, a string, a delete, an undo, an adoption or a transfer. Windows had 60,000 or 420,000 sums. |
| Backfills under a roll from b27aac5c, back, forward and the finish | The same shapes as the live run, checked again as both builds merged them. |
| Minutes of 380,000 points in one stripe | Copied row groups beside deletes, undos, late points, and changes of scale. |
| 20,000 sparse fields on nodes of 256 MiB | Rollups and merges near the limit of memory. |
| `keelson bench windows due-crash --feed C`, with 36, 70 and 110 gateways | Up to 1.54 million series. The largest run checked 326,481 answers. |

**A wrong guess.** The first backfills were meant to have row groups copied, and a build with coverage showed that none was. That takes pieces of about 2 MiB and a single output, which the later run had.

## What was found

**A query waited for its own memory, and was then told that the node was busy.** On an idle writer of 256 MiB, an answer of about 40,000 rows filled the part for queries, so its next read could never start.
To try again was useless. Release b27aac5c does the same. The refusal now says to ask for fewer rows. It still comes after 5 s, since a query cannot tell beforehand that the wait is in vain.

## What was seen and not explained

- On writers of 256 and 512 MiB, some rollups logged "the executor shows no sign of life". They landed with right answers. Release b27aac5c logs that too, and the cores were overloaded.
- With 20,000 fields, a compactor of 256 MiB refused a merge or two in each of three runs, as one that needed 95 MiB where it had 93. Later merges went on. One whole run of b27aac5c had no such refusal.
  It was mended later. A merge reserved three times the worst that a packed row group can decode to, where those groups are sized for two, and never let its pile go under 16 MiB. A test's merge asked for 135 MiB.
  With both changed, a real compactor of 256 MiB merged 840,000 such rows and peaked at 173 MiB.
- In the first of those runs, the writer reached 280 MiB and had a second large table. It was built with coverage. A plain build with only the 20,000 fields stayed under 230 MiB.

Retention, restores, paged readers and the full 140 gateways were not tried.
