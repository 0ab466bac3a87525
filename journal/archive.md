# The archive

## The problem

When a majority of the disks was lost, a restore had a checkpoint of up to 30 s ago and a bucket full of later objects. It had to guess which of those had been confirmed, and in what order
with the deletes. The guessing grew from 1,159 lines to 5,238 in one release, and 11 of the 19 known ways to lose data came from it or from the lack of a fence. With 10,000 tables it had not finished after almost two minutes.
The cause was one: the bucket lacked the log. [The design](../docs/internals/archive.md) puts it there.

## What waits

| Option | Result |
|---|---|
| Nothing waits | It loses the confirmed points of the last 0.4 s, which the guessing mostly recovered. |
| Every change waits | It is the simplest. But every commit then takes a write to the bucket, and none is confirmed while that is down. It is kept as `--archive-commits`. |
| Only orders wait, and objects describe themselves | An object cannot say that its commit was accepted, so this is the guessing again. |
| Archive a write's intent beside its upload | It saves one write, but a restore must then presume commits, and an embedding database gains nothing. |
| **What already needs the bucket waits** | Chosen. A write of points had to upload its file, and an order had no effect without maintenance, so neither loses much availability. |

The prototype also stopped plain commits after 40 s with no bucket, to bound what a restore could lose. That cost availability which the release before had, and still lost 1,517 commits in its trial. It was dropped.
So the log cannot be held for the archive without limit, and a segment must be able to resume from a checkpoint.

## Where an answer waits

The first plan held the answer on the leader, which knows every entry's level and needs no new message. But a follower counts a forwarded change against its window until it is answered.
In an outage of the bucket the waiting changes would fill that window, and plain commits would be refused as overloaded. So the writer that took the request does the waiting.
It may not have applied the entry that finished an upgrade, so the leader's answers say whether the cluster archives.

The Go client had the same flaw. A batch is answered as a whole, and only four are out at once, so a few waiting changes stopped all of a client's plain commits for 8 s at a time.
The client now has two lanes, and learns from the answers which tables belong in the slow one.

## Finding the end, and freed keys

The prototype listed the whole chain to find its end, which at 20 segments a second and a grace of 15 minutes is 18 pages. Keys now count down, and one page is enough.

Trimming frees keys, and a paused writer could create one again and believe that it had archived an entry. There were three ways to prevent that:

| Option | Result |
|---|---|
| Read the segment before, after each create | It needs no clock, and adds a round trip to every answer that waits. |
| Trust a create if this writer saw the end lately | It is free, and fails when a machine is frozen together with its clocks. |
| **Trust a create if the segment before is young by the bucket's clock** | Chosen. The reply to the create carries that clock, so it is free too. Otherwise the writer lists the chain. |

## What it costs

These are from `keelson bench steady --files 1000 --duration 7s`, with three writers, on an idle machine of 32 cores. The release 79c5c2f and this build (5aafd2d) ran in turn, three times each.
`--realistic` has 2 ms between nodes, a sync of 5 ms, and a bucket that takes 40 ms, or 300 ms at p99. Times are in ms, as the median of the runs and their range. No answer was wrong.

| Load, with `--realistic` | | 79c5c2f | With the archive |
|---|---|---|---|
| 3,000 plain commits a second | p50 | 17.8 (17.5 to 18.0) | 17.9 (17.6 to 18.1) |
| | p99 | 23.3 (22.7 to 23.6) | 23.4 (23.0 to 24.1) |
| 300 plain commits a second, beside 100,000 points | p50 | 17.3 (16.9 to 17.4) | 16.9 (16.7 to 17.5) |
| | p99 | 33.2 (22.7 to 36.9) | 36.7 (24.1 to 50.5) |
| The writes of those points | p50 | 303 (295 to 333) | 442 (415 to 482) |
| | p99 | 714 (689 to 1,001) | 947 (944 to 1,135) |
| 300 commits a second, with `--archive-commits` | p50 | | 113 (103 to 117) |
| | p99 | | 318 (296 to 368) |
| 3,000 commits a second, with `--archive-commits` | p50 | | 111 (107 to 144) |
| | p99 | | 376 (337 to 439) |

An answer that waits meets the segment that is under way and then its own, and either may be one of the bucket's slow writes. With all commits waiting the cluster made 25 to 27 writes to the bucket a second, against 13 to 14, at either rate.
The figures for points include every other change between the two builds.

The prototype's plain commits took 28 ms in place of 7.7 ms. It decoded each change again, woke for each batch, and shared two cores with a probe that polled the bucket. Which of those it was has not been traced.
Here the writer's loop only notes the index of the last change, and a segment is encoded beside it, four times a second. That is 1.2% of a busy leader's time.

With no delays added, 3,000 plain commits a second first took 2.85 ms (2.64 to 2.88) in place of 2.63 (2.51 to 2.72). A profile showed 2.4% of the leader's time in growing stacks: the check of whose files a change has
took a frame of 1.5 KiB. With that moved off the common path (622c305), six runs each gave:

| 3,000 plain commits a second, no delays | p50 | p99 |
|---|---|---|
| 79c5c2f | 3.02 (2.86 to 3.12) | 6.50 (6.13 to 6.52) |
| This build, founded at level 4, so with no archive | 3.16 (2.91 to 3.21) | 6.96 (6.08 to 7.50) |
| This build, with the archive | 3.13 (3.00 to 3.31) | 6.93 (6.65 to 7.26) |

So archiving costs a plain commit nothing that can be measured. The build as a whole is still 0.1 ms slower than the release, with or without an archive, and the cause of that has not been found.

On a busy machine, one run each of real processes under load gave these. With every disk lost, none of 486 confirmed writes and deletes was wrong after the restore, and 1 of 167 plain commits was lost.
With the leader alone denied the archive, the longest gap between confirmed writes was 0.52 s. When a third of the replies to segments were then lost as well, the plain commits of the last 0.8 s went with the disks.

## What went wrong

- A writer that met the fence reported it as the chain's end, and its pulses spread that. The followers then wrote the segment after the fence, and confirmed writes. The first script that placed a fence found this.
- A segment could at first resume only from a checkpoint that the log still reached. A random seed with a short log and a slow bucket showed that this can never be so: each checkpoint was too old by the time
  that it landed, and nothing was confirmed for 30 s. At 150,000 changes a second the real log lasts 8 s. A segment may now name a checkpoint and hold no entries.
- Each trim fetched 64 segments ahead, though it mostly stops at the first, and every writer retried twice a second in an outage with nobody waiting. Together they broke the budget of requests
  that a test holds a throttled cluster to. A reader now widens as it goes, and with nobody waiting a writer pauses for up to 2 s.
- `keelson upgrade finish` answered before the archive had begun. A testing model lost every disk in that moment, and needed the release before to restore. The finish now waits.
- The first segment of a restored epoch was meant to begin with that epoch's log, for an undo across the restore. But only the founder has that: the others join by a snapshot, and often win the race for the segment.
  A testing model's undo was refused for that with no fault at all. The segment now says when all that it lacks is from before the cluster formed.
- In the prototype a follower waited its 0.5 s before every segment, so a leader that could not archive made every write slow. The follower that has written the last segment now goes on at once.
- Trimming first ran in a task of its own. That one more task changed the simulator's random draws, and three scripts of the lead failed. On the unchanged code they failed in 7, 6 and 3 of 15 other seeds, so they had passed by luck.
  Trimming now follows a checkpoint, which is also the only time at which there is more to trim.
