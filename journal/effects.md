# Sending readers effects

## The problem

Every reader ran every rule, and the rules read the catalog in about 20 places. A paged reader would so have waited for the bucket while it applied: in a prototype, one expiry
took visible p99 to 12.6 s. A follower also encoded each batch again for each learner, at 127 bytes a change. With 2,000 feeds at 10,000 changes a second, save p99 was
1.9 to 2.7 s, and 43 to 85 ms in a prototype that only shared the batches.

## The options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Each rule reports what it changes | It costs the leader's loop, and a new field can be forgotten |
| A second state machine beside the feed | It doubles a follower's work |
| Send the changed parts of a snapshot | A part holds a 256th of all tables, and most batches touch most parts |
| Keep every encoded batch | A reader from a checkpoint or another follower stands in the middle of one |
| The watches' edits, and a difference of two stored forms | Chosen |

A patch has two forms. From a view that the follower still holds, it is a delta of protobuf fields and of timelines. From anywhere else, it holds each changed record whole,
and needs only a watermark: the directory's generation and the ends of the queues.

## What it gained

These are single runs of `keelson bench feeds --batch`, on three cores of a busy machine. Sharing, compression and effects landed together, and were not measured apart.

| 400 feeds at 2,000 changes a second | The release of level 4 | Effects |
|---|---|---|
| Bytes of feed for an entry, with swaps and news | 145 | 56 |
| Save p99; visible p99, in ms | 95; 148 | 92; 142 |

The times show no gain there. In a unit test, a batch of 200 one-file changes to tables without rollups takes 31 bytes a change.
With 2,000 feeds at 10,000 changes a second, neither build finished within 40 s on those cores, so the targets of 30 and 60 ms are unmeasured.
With 100 feeds at that rate, an entry took 51.5 bytes.

## What I got wrong

- A difference of two views does not fit a state between them, since a table may have come and gone. The lists of the directory now note when they lose a name.
- I took the queues to only grow, and the sweep amends one. A queue now counts its amendments.
- Learners cannot drop all ids. A restore from a learner's backup needs those that are ahead of the clock, so a patch carries them. The floor now allows for 1.5 s of
  lag in destructive time, which had made learners keep every id in about half of all clusters. It [later](id-memory.md#after-an-outage) came to follow the wall clock.

## The checks

Random histories hold three readers to the writer's whole hash and its watches: one at every index, one every 13 entries, and one that is patched from a watermark every 29.

A test gave a change through a reader 30 ms to outlive its feed. That lies within the simulated bucket's jitter: 1 seed in 40 missed it, both before and after this change. Its ledger now takes the mean time.
