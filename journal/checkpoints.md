# Checkpoints in the bucket

A new reader must start without the leader feeling it, and a cluster must outlive all of its disks. Both need a recent state
in the bucket, and writing 550 MB every 30 s is out of the question.

## Packs

The parts of a state are its blocks, of about 15 KB, and their tails. One object for each would be tens of thousands of requests for
every reader, so parts are packed into objects of 8 MiB: about 70 requests for 10 million files. A part is known by its content,
and a checkpoint reuses the previous one's packs while two thirds of a pack are still needed. So a load reads at most half as
much again as it keeps. A writer's own disk and a backup file use the same format and the same code.

A block and its tail are separate parts. Otherwise one new file in each of a thousand tables would rewrite a thousand blocks.

| After 10,000 one-file changes to 1,000 Zipf tables | Written, with the manifest | Time to plan |
|---|---|---|
| 10 million files | 13 MB | 0.18 to 0.28 s |
| 50 million files | 15 MB | 1.4 s |

The bytes follow the changes, but planning walks every block and digests every tail. It runs off the Raft loop. At 50 million
files it is 5% of a core on the leader, and the first thing to improve. With 10 million files in the local bucket, a cold reader
was ready in 0.66 s on one run of `keelson bench cold` and 1.7 s on another, with the machine at a load average of about 60.

Parts are copied out of their packs on loading. Slicing would be faster, but one block that outlived its neighbours would then
hold 8 MiB in memory.

## Finding the newest

A pointer object would be one more thing to fence, and to disagree with the log. Manifests are named by epoch and index,
counting down, so one listing finds the newest. A manifest is written after its packs. It may therefore be found before its job
has landed, or although it never does, which is harmless: it is a committed state either way. Only a landed checkpoint is built on.

## Deleting

The last three checkpoints are in the replicated state with their keys. Apply lets a checkpoint name only its own job's keys
and the previous one's, and condemns a key when none of the three names it. So a condemned key cannot return.

Two holes showed while writing this. The orphan sweep stays out of `_keelson/`, so the packs of a job that never lands would stay
for good. And one pack deleted by accident would spoil every later checkpoint, unnoticed until the worst day. One listing, at a
term's first checkpoint and then hourly, closes both: it condemns strays, and a missing pack makes the next checkpoint whole.
A pack that was damaged in place was still noticed only by whoever loaded it, which was the restore.

## Reading back

One flipped bit in a shared pack spoiled all three kept checkpoints and every later one, and nothing said so. Three cures were weighed:

| | Cost at 10 million files | Why not |
|---|---|---|
| A whole checkpoint every so often | 550 MB written each time | Finds nothing, so damage lasts for the whole interval, and is never logged. |
| Compare ETags in the hourly listing | Nothing | Catches an overwrite, but not rot, and an ETag need not be a hash. |
| Read the packs back and check their sums | 2 MiB/s; each pack every 5 minutes | Chosen. |

Packs that this leader has never read come first, so a fresh upload is checked by the next checkpoint. A lost one makes that
checkpoint whole: rewriting only its parts would save little on so rare a day. A pack that gives errors three times running counts as lost, as
one that a lifecycle rule has archived would; throttling and timeouts do not count, since 550 MB of uploads cure no slow bucket.

That left the listing only its search for strays. It had been on the path of a term's first checkpoint, so a bucket with versions, which
needed 35 s to page past its delete markers, got no checkpoint after a transfer. It now runs beside them.

"One listing finds the newest" was also an assumption, about order. The keys are now compared. A restore reads every page; a learner stops at
the first that has a manifest, since any recent one will do.

**Not foreseen:** the queue of tombstones is now never empty for long. A fault test that waited for an empty queue failed, and now
demands that no file's tombstone is left.
