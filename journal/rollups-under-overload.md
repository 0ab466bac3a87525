# Rollups while ingest is overloaded

## The problem

In two local runs with more ingest than the writers could take, windows fell over a minute behind or were never seen whole. One writer on one core reproduces that:

```sh
keelson bench windows --realistic --writers 1 --writer-cores 1 --feed C --gateways 110 --window 10s,20s --files 0
```

The load is extreme on purpose. Encoding 1.5 million rows in two tiers every 10 s takes about a third of that core by itself. The gateways fall ever further behind, so a window's posts
arrive for up to a minute after it is due. What maintenance can be blamed for is the time from a window's last post until it is whole. A trace of every job showed four causes.

| Cause | Evidence | Change | Its gain alone, in fake time |
|---|---|---|---|
| A job that only waited for a core was taken for hung. It was abandoned, and its fold with it. | 11 jobs failed so in 100 s. | Getting a core is a sign of life, and so is waiting in a line that moves. | A job that waits 4 s for each turn is never called stalled. |
| Rollups stood in one line, a task at a time. A fold has a short task for each flush, and each waited behind all the long ones. | Adding 187 flushes of 16 MB in all took 37 s. | The leader's folds have a queue of their own, with the weight of flushes. | Beside 4 s of queued work a window is under 0.15 s late, in place of 3.9 s. |
| Each late post had its window made again, in several jobs at once that each read the same flushes. | Eleven jobs for one window began within 8 s. | [A costly revision rests](../docs/internals/backlogs.md) until the window is quiet. | 30 s of late posts cost 5 jobs, in place of 30. |
| Each revision made the second tier count its stripes again, on every writer. | Such a count took up to 11 s. | A fold leaves a new window of the tier below unread for half its width, and 30 s at most. | With 3 of 20 minutes revised after 10 s, a writer reads 20 files, in place of 74. |

## The weight of folds

These are single runs of that command on a busy machine, of 75 to 100 s.

| Build | Posts saved a second | From the last post until whole, s |
|---|---|---|
| Before | 47 to 77 | 12, and then no other window |
| Signs of life, and rests | 62 to 75 | 11 and 33 |
| All rollups at weight 16 in place of 4, with an earlier form of the rests | 32 to 43 | 7, and 17 in the second tier |
| Only folds at 16, and the second tier waits (`229d5ff7`) | 36 to 52 | 12 and 9 |

The first guess was that rollups only needed a larger share. By itself that halves ingest, and mostly gives the wasted revisions more room. It would also let a backlog crowd out deletes and queries.

The last row then ran in turn with the first, three times each for 58 s, on a machine with no other work. Its host withheld cores in the first two pairs, and most from the new build.

| Each run | Before | Folds at 16 |
|---|---|---|
| Three writers of one core, 160 gateways: windows of the first tier that were whole; of the second | 1, 3, 5; 0, 0, 2 | 3, 3, 5; 0, 1, 2 |
| The first tier's worst lateness, s | 36, 15, 8.9 | 30, 17, 6.5 |
| In the undisturbed pair: the first tier's median; the second tier's two windows, s | 3.8; 14.3 and 7.0 | 2.6; 10.5 and 5.4 |
| One writer: from the last post until whole in the first tier, s | 27; 9; 8 to 16 | 5.6; 5.5; 5 to 6 |
| Its posts saved a second | 71, 79, 90 | 54, 52, 60 |

So with three writers the gain is within the noise of those runs. A lone writer's windows keep up, but it pays with a quarter to a third of its ingest, and its last posts come later for that.
The weight that was kept is 8, between the two. It was not run beside them.

## What is left

- A late post is now [added](late-points.md), unless it overwrites a point. One that does, and comes over 30 s late, or after the hour's job has begun, still makes the hour count that post's stripes again from all of its minutes. One gateway has series in about 51 of the 64.
  To avoid that, the hour would have to keep each minute's sums apart, since a value cannot be taken out of a minimum. That is 155 MB for each minute of two million series.
- A window whose first posts come after it is due gets no fold, and each revision for an overwrite reads it whole.
