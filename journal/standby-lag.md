# The standby's lag, and the pause of a move

With [a scout](second-region.md#the-lag-the-pause-and-the-first-copy) the lag was 0.95 to 1.05 s, and 2.4 to 4.4 at p99. The aims are 0.7 and 2. [The page on performance](../docs/performance.md#a-standby) has the present figures.

## The floor

A request to the far bucket takes 120 ms, or 380 at p99, and one to the standby 40, or 300. Four lie in series after a write is confirmed:

| Call | At the median, ms |
|---|---|
| The way back of the answer with the segment | 60 |
| The read of the object | 120 |
| Its upload | 40 |
| The way out of the standby's segment | 20 |

That makes 240 ms for a write that is alone. But the standby takes changes in their order, so a write waits for the slowest copy before it too. At 300 objects a second that is by reckoning about 420 ms, in place of 160.
So the floor is about 0.5 s, unless each slow request is sent twice.

## What was tried

The real benchmark needs a whole machine. So the designs were compared in a model: the real mirror and its queue of requests on a virtual clock, with those latencies, 15 segments and 300 objects a second, for a minute.
It has no large objects and no cost of cores. It gave 0.9 s for the old mirror, which is close to what was measured. A range is of three runs, and a single figure of one.

| Design | Median, ms | p99 | Requests a second for the archive; for reading objects; for storing them |
|---|---|---|---|
| Looks that take turns, each of which waits for all of its keys | 884 to 915 | 1,366 to 1,380 | 40; 300; 314 |
| A request under way for each key, and a loop that rests 50 ms in place of 100 | 678 to 692 | 1,064 to 1,129 | 50; 302; 317 |
| That, with no rest at all | 675 | 1,169 | 51; 302; 317 |
| That, with the queue's early copies of every upload | 651 to 672 | 1,057 to 1,204 | 51; 302; 386 |
| That, with a second read of an object after 200 ms | 658 | 1,108 | 50; 348; 316 |
| That, with a second upload after 100 ms | 684 | 1,181 | 50; 303; 365 |
| That, with both | 642 | 1,067 | 50; 346; 363 |
| **That, and the next three keys asked for every 60 ms** | **592 to 602** | **936 to 945** | **79; 305; 317** |
| A first draft of the last, with both second requests | 535 | 874 | 102; 349; 366 |

The guess had been that slow copies were the thing to mend. They are the largest term, but second requests gain only 40 ms, since a read and an upload each have a tail, and a second read starts too late to win often.
They would add a sixth to the uploads, which are most of the bill. The look at the archive had been the waste: it waited for the slowest of six or more requests, most of them for keys that were not there yet.
Forty more small reads a second cost about $40 a month at list prices from memory.

To copy an object before its segment is seen would save the first call, and nothing more. It needs a listing of every table's folder, which takes longer than that call. It was not built.

At the full load the chosen design then gave medians of 0.61 to 0.66 s in six runs. The old build was not run again beside it, and its figures came from a busier host, so only the model shows the gain cleanly.
The worst write took 1.0, 1.1, 1.2, 1.5, 1.8 and 2.3 s, so **one run still misses the aim for p99**. That was not traced. The model has no such tail, which points to the large outputs of merges and rollups: the standby waits for each, and they come together.

## The mirror that stayed behind

A tester saw the standby [20 to 30 s behind](testers/promises.md) in two runs, after its mirror had been killed.

In one, the clients' files had no objects. The mirror does without such an object only while it is within a quarter of the grace of the archive's end. A mirror that was later reported the object as lost, and paused for up to 2 s.
It then asked again for every such object. Under a short grace it was thus late again, for as long as the load lasted. `TestAMirrorThatWasKilledIsSoonInStep` showed a standby that never moved under a grace of 2 s. The mirror now reads on with no pause, and asks once.
That this was the cause in the tester's run is inferred, since the report does not give its grace.

In the other, the mirror "was copying for most of that time", on a crowded machine. **That was not reproduced**: the old mirror passes the same test with objects. One cause was found by reading. Up to 16 reads shared the room for copies in turns,
so the standby gained nothing until nearly all were copied. The oldest now go first. `keelson bench move-region` kills the mirror under load, and times its return.

## The pause of a move

A trace showed that the writers need 5 s to run into a stopper 32 keys ahead, at six segments a second. The promotion stood still meanwhile, and read all of that only once writes had stopped.
With no mirror running it had to copy those objects then too. It now goes on copying. In a test on a virtual clock, the standby had lacked 38 of 90 objects when writes stopped, and now lacks at most 10.
On three cores, at a twentieth of the load, the pause went from 7.1 to 5.7 s, in one run each.

Of what stays in that trace, 3 s are the fence of the standby and the restore's calls, which run one after another, and 2.5 s the new writers' forming. Two of the restore's four readings of the bucket look for writers, which a standby cannot have.
To leave them out would save about 0.7 s. They stay, since the pause at the full load was 8.1 to 9.5 s, and they also narrow the race with a second promotion.

## The first copy

The shares of 77 and 79% had been measured on crowded cores. The same code gave 94, 99 and 87% on three cores of its own, so nothing was changed.
The memory had been the sum of two runs. `keelson bench large-copy` now copies 10 million files and large objects together.

## The lag that a node shows

It was the cluster's time at the node's last tick, less that of the standby's last entry. On a node that is cut off both stand still. Only the commands added the node's staleness. A tester then found it 80 ms too low on a sound node, since changes are confirmed after the last tick too.
The monitor now adds the staleness and the longest time between two ticks, for the API, the page, the metric and the commands alike. The node's own clock would be more exact, but one that is behind would understate the lag again.
