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

## What went wrong

- A writer that met the fence reported it as the chain's end, and its pulses spread that. The followers then wrote the segment after the fence, and confirmed writes. The first script that placed a fence found this.
- A segment could at first resume only from a checkpoint that the log still reached. A random seed with a short log and a slow bucket showed that this can never be so: each checkpoint was too old by the time
  that it landed, and nothing was confirmed for 30 s. At 150,000 changes a second the real log lasts 8 s. A segment may now name a checkpoint and hold no entries.
- In the prototype a follower waited its 0.5 s before every segment, so a leader that could not archive made every write slow. The follower that has written the last segment now goes on at once.
- Trimming first ran in a task of its own. That one more task changed the simulator's random draws, and three scripts of the lead failed. On the unchanged code they failed in 7, 6 and 3 of 15 other seeds, so they had passed by luck.
  Trimming now follows a checkpoint, which is also the only time at which there is more to trim.
