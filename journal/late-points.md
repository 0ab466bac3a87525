# A late point costs its own size

## The problem

One gateway in nine that ran 150 s late touched nearly all 64 stripes. So its windows were made again every few seconds: 4,000 late points cost 83 MB of reads and uploads, where the 200,000 before them had cost 4.
The hour above then counted those stripes again from all of its minutes, since nothing can be taken out of a minimum.

## The design

A rollup's rows add up, and never overwrite each other. So a job may sum the late files alone, and add its rows beside the earlier ones. [The manual](../docs/internals/backlogs.md#additions) has the steps.

- **The log decides whether that is right.** A dirty stretch keeps two indexes: up to which its rows count, and of the last change that did more than add a file. Every way to make a window dirty counts as such a change
  unless it says otherwise, so a rule that is added later cannot forget it.
- **The proof needs no fold.** The late points are sorted in memory, and looked for in the tags and times of the row groups that they may lie in. So it is the same for a window of a second ago and one of last week, and on a new leader.
- **A merge adds the rows up.** Otherwise a gateway that posts each second would leave tens of rows for each of its series and minutes, for good. The rows are added from the oldest on, so the writer's check comes to the same bits.

## What each step gains

These are single runs of 20 posts of 200 series into a minute of 40,000 series, whose first rollup moved 4.0 MB.

| | Reads and uploads |
|---|---|
| Revisions by stripes | 83 MB |
| Additions, with files opened as a rollup opens them | 10.2 MB |
| With only the footer fetched first, and row groups ruled out by the bounds of their tags | 1.1 MB |

The first MiB of a file is fetched with its footer, so the proof at first read each flush whole, once for every post that shared a second with it. The bounds help here since the late series' names sort apart from the others.
Where they do not, as in a merged file, a post costs the tags and times of the row groups at its time.

## Options that lost

| Option | Why not |
|---|---|
| A second set of sums in a landed fold, proved by its ledger. This was the first design. | It serves only the minute for which a fold is kept, and not a successor that did not make the landing. The proof from files was needed anyway, and then leaves it little to gain. |
| One patch file that each job replaces | A removal makes the hour count again, which is most of the cost. |
| A proof from the rollup's own first and last times | It fails for a gateway that fills a hole within a minute, and a string has no such times. |
| Telling late files by their index | A merge's output looks like a write. The log's recent changes tell them apart. |
| Revising once a late file has been merged | Additions wait for a pause in the posts, and a compactor does not. The merge's inputs stay in the bucket for the grace, so they are read. |

## What went wrong, and what is left

- The first version took the late files as the log's events give them. Those are meant for clients, and hide rows that a retention has only veiled, so the tier above lost a point. Two of the first hundred histories with an undo window showed it.
- **Two wrong answers landed, and further seeds of the model found them within the hour.** A job of some stripes moved the index of the whole window, though a later job had made the others already, so their points were added twice.
  And a late point that overwrote a hidden one was added, so an undo of the delete showed both. Only a job of all stripes now sets the index, and nothing is added beside rows that an undo may bring back.
- A rollup of a rollup judged first and last values by the start of their row's window. It now pairs each with its offset.
- The rests between revisions and `Settling` were to go. They stay: overwrites still revise, and the rests keep a steady stream of late posts from leaving a file for each.
- A field that has had both strings and numbers turns additions off for its table. Recording the time of a first or last string would lift that.
- An addition sorts its points on one core. So if a whole farm's posts are late, as under overload, and the window still has its fold, it is revised from that. The threshold of half the rows is an estimate.
- An overwrite costs one more job than before, which finds it and lands nothing.
- A point that is sent again after it has once been overwritten counts as an overwrite, since the proof does not rank the copies.

The model of points makes every window an addition that may be one. It catches five planted bugs, among them an overwrite that is added, a file that is added twice, and an addition to rows that have expired.
