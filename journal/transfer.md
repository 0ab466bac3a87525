# One way to the bucket

## The problem

Requests were repeated in eight places: the SDK, the resumed body, the patient listing, two kinds of hedge, a job's upload, the gate and the flush. They queued in four more.
Each layer had been added for one bug, and seven values in contexts tied them together. The layers multiplied. One read sent 54 requests to a store that answered 503,
and at 1.4 times a store's limit under 2 of 100 writes were saved, while the store got nine times the requests that it needed. Four open bugs were about the queues.

## The design

`bucket` makes one call, and `transfer` owns the rest. [The manual](../docs/internals/transfer.md) gives the rules. The gate and the witness still go round their own loops,
since each round is a new request with a new body, and not a repeat. The figures below are from the package's tests, in fake time.

### Slots: a threshold that follows what is free

Fixed shares (half for a folder, three quarters for a kind) let two hung folders take everything, and each fix nested one more semaphore.
Switches share a packet buffer by letting a port hold a multiple of what is still free. That one rule serves classes and tables alike, and never gives the last slot away to work that has some.
Evicting requests that look hung was weighed, and dropped: it needs a second guess at what "hung" means, and the threshold made it needless.

### The budget: repeats are paid for by repeats that work

| Option | A store that is down | Half of all requests refused by chance | 256 uploads lost at once |
|---|---|---|---|
| A tenth of all answers earns a repeat, as in gRPC | few repeats | starves: a query of 100 files never ends | 64 s or more |
| Each answer earns a repeat | few repeats | works | starves, and doubles the load on a full link |
| A repeat that works earns three (chosen) | 300 reads send under 330 requests | under 1 read in 1,000 fails | all saved in under 3 s |

The first two rows were reasoned and not built. The rule came from the old turns of copies, where a copy that won let two more go. It also replaced the guess at whether the downlink had room.

### The limiter: telling a limit from bad luck

A store with a rate limit needs its clients to slow down. One that refuses a share of all requests at any rate must not be slowed down for, or the rate sinks to the floor.
No rule that looks at the share alone can serve both, so the limiter has to try, and see whether it helped. Five nodes on a store that takes 140 writes a second:

| Attempt | Requests for each that is needed | What went wrong |
|---|---|---|
| Take the share for background once the rate is a third of its peak, and forget that slowly | 2.4 | The first node's peak included the store's burst. Once it had lifted its limit, the others' cuts stopped helping too, and all followed. |
| Take it for background after five cuts in a row | 1.2 to 1.4 | Small rates were sampled less often, so they rose more slowly. One node got a thirtieth of another's share. |
| One sample period for all, and a cut in proportion to the share | 1.15 | One node in five still starved. |
| The same, with random gaps between requests, and a verdict that compares with the share before the limit (chosen) | under 1.2 | |

The starving was first blamed on noise in small samples, which was wrong: that costs 2% a sample, where the step up is 14%. Evenly spaced requests fall into step with the store's token bucket,
and take each token as it comes. A node with a low rate arrives at random, and finds none.

The cost is highest at low rates. Three nodes that shared 40 writes a second sent 1.26 requests for each, before the last change below, which can only have raised that. A store that refuses 10%, 25% or 50% by chance is used at about 98%, 94% and 85% of the unhindered rate.

Two more guesses failed once the engine drove the limiter. The first let the limit grow faster with each sample that had no refusal. A store's allowance for bursts hides the refusals for seconds,
so the limit reached twice the store's, and writes that were admitted by it took 6 s. The second cut the limit to what had lately been sent. A sample that held the pause between two flushes then cut it from 83 to 14.

On real processes, five writers on a store that takes 140 writes a second still saved only 91% to 99% of the writes. Damping the cuts of small samples did not help, and was taken out again.
The cause lay between two thresholds: a limit was set at about 20% of refusals, but yielded to 6%. So the first nodes to set one gave way to those that had not, down to 10 writes a second.
A low rate now rises steeply enough to yield only to a share that makes the others set limits too. That alone gave 99.7% to 100%, at 1.14 requests for each that is needed.

A tester (a model) then overloaded a store of 200 requests a second beside 40 rollups, and the cluster did not recover: 50 of 400 later writes failed or took over 5 s, and 106 jobs were said to show no sign of life.
A job's wait for the limit had counted as a stall. That set the followers running trials, which no limit slows, at five times what the store took. Now that wait excuses a job, a node with a limit rests between trials,
and a limit is doubled where it used to be lifted with a backlog behind it. Together they gave no such write and no such job. They were not measured apart. The rollups still need about 40 s to catch up with 24 s of overload.

### The flush

A flush costs a file for each table, however many writes share it. So on a store that throttles, the pause lasts until the last flush has left the queue, and further points in a table that is being gathered are never refused.
A write that adds tables is refused at once if the estimate says that the flush would be late. That replaced the turns of wide flushes, which refused after 5 s.

Uploads are now kept by table. When a write drops out, only the tables that it touched are uploaded again. Before, one client that left, or one failed file, cost every file of the flush, and a mark for each attempt.

### Measured

`keelson bench overload --resource store --duration 20s --files 1000` offers 200 writes a second, each to a table of its own, to a store that takes 100 uploads. The release and this build ran in turn, three times each, on 32 cores.

| | The release | This build |
|---|---|---|
| Saved, of what fits | 7% to 9% | 101% to 104%, with the store's burst |
| The rest | nearly all failed with an unknown outcome or a 503 | refused within 62 ms |
| Requests for each write that was saved | 173 to 208 | 1.09 to 1.13 |
| The slowest saved write | 2.1 s | 4.5 s |
| Back to normal | within 1.2 s | within 4.4 s |

What is left was seen on a busy machine, on stores whose one limit covers reads and writes. With five writers and rollups, a store of 150 requests a second got up to 1.38 requests for each that it took:
a node's first burst of reads is sent before its limiter has a sample. Rollups also fell behind for the whole of an overload, since the queue is fair within a node, and only the leader reads for them.

### The leader's reads

The limiter gives each node's reads and each node's writes an equal share. On a store with one limit for both, five writers' uploads so got five sixths, and the leader read a fifth of the files.
A limiter that steps up like several nodes gets the share of several, and needs no message between them. The figures are for a minute on a store of 150 requests a second, in fake time, with reads and uploads that never let up.

| The leader's reads count as | Files read; uploaded | Requests for each | Runs that failed |
|---|---|---|---|
| One node | 1,400 to 2,100; 7,000 to 7,700 | 1.15 | all |
| 6 nodes | 4,700 to 5,000; 4,100 to 4,500 | 1.28 | No margin. With three writers, 1 of 3. |
| 8 nodes | up to 5,700; from 3,400 | 1.33 | 5 of 40 |
| The same, with 10 s before a high share is called futile | | | 2 of 300, narrowly |
| 16 nodes, with those 10 s | about 6,100; 3,000 | 1.42 | 0 of 1,000 |
| The same, but as one node from a fifth of refusals on, in place of a third | about 5,350; 3,800 | 1.35 | 0 of 600 |
| The same from a sixth on | about 5,200; 3,950 | 1.32 | 2 of 100 |
| The same from a tenth on | about 4,600; 4,550 | 1.29 | 2 of 6 |

The five failures were first blamed on the leader taking all that the others gave up. Holding it back above a third of refusals bounds the waste, but did not cure them. The cause was at the start: the node that had slowed down last made room for
the next, saw the same share of refusals, and lifted its limit for a minute. The longer wait costs a store that refuses half of all requests by chance: it is used at 78% of the unhindered rate, from 85%.

That missed the target of 1.2. About 0.06 came from the first two seconds. The rest was the steep rise of a low rate: a writer yielded down to a tenth of this store only to a sixth of refusals or more.
Less than half as steep a rise gave 1.22 to 1.26, but nodes lifted their limits again in the first seconds, and one run in six lost 14 uploads.

A trace of every sample showed why they lifted them. A node whose repeats waited for the budget had a sample of one answer, a success. It took that for the end of the throttling, and doubled its limit
from 17 to 2,000 while half of its requests were refused. Doubt now takes ten answers. With that cured, a gentler rise could be tried again. Each row is 20 or 30 runs, and gives medians.
The last column is for five writers alone on a store of 140: the lowest rate that any had for 3 s.

| Change | Requests for each: in the minute; after its first 10 s | Files read for each uploaded, at worst | Lowest rate |
|---|---|---|---|
| Before | 1.34; 1.30 | 1.23 | |
| Doubt takes ten answers, as in all rows below. The worst run falls from 1.41 to 1.36. | 1.33; 1.29 | 1.20 | 15 |
| The leader counts as one node from an eighth of refusals on, as in all rows below | 1.29; 1.25 | 0.98 | 15 |
| A rise that is half as steep | 1.23; 1.19 | 1.25 | 13 |
| No steep rise, and cuts that are damped by six answers | 1.17; 1.13 | 0.42 | 17 |
| A least step of one, damping by four, and five shares for each writer | 1.22; 1.19 | 1.03 in 200 runs | 14 |
| The same with six shares (chosen) | 1.25; 1.20 | 1.20 in 300 runs | 14 |

The half as steep rise looked best here, but lost on real processes. On a busy machine, five writers had 20 of 1,950 writes refused in one run of three. With a lower threshold for setting a limit as well, it was 15 in one of three.
The chosen design had none refused in four runs, as the old one had none in three, and both sent 1.13 to 1.15 requests for each.

So uploads alone meet the target, and uploads beside a leader's reads just reach it once the rates have settled. Refusals are the only signal between the nodes, so the leader can push the writers back only by causing some.
The designs that cost less let the rollups fall behind.

These figures are for 16 reads under way. Two reads of 30 ms make at most 66 a second, and leave 84 to the uploads. The other writers cannot tell that from a store which takes 84, and which they should fill.
So no limiter alone lets such rollups keep up, and that case is a known issue. It would take refusing writes because rollups are late, which gives up points for figures that can be made later.

Seven writers on a store of 1,000 requests a second had not quite caught up in a minute
with 14 shares, and were not tried with more. The leader's reads were not measured on real processes.

### The window: telling a queue from a hang

[An earlier note](bugs/a-backlog-fills-a-small-stores-queue.md) found no sound bound for a store that queues. The way out is that only answers move the window, so requests that hang cannot shrink it,
and that a table's only request ignores it, so they cannot fill it either. The first version learned the unloaded time from any request while the window was at its floor.
Requests that were still in the store's queue from before then taught it 2.8 s, and it grew to 286. Only maintenance has a window. For ingest, a store that suddenly slows down would cost several round trips at the floor.

### Finding out, on a store that refuses most requests

Two tests of the simulator passed by the luck of their seeds. With 70% or all requests refused, five writers sent over 2.5 times their usual requests on 10 of 41 seeds.
A follower began a trial after any one call that got through. One trial passed by luck, and the leader then sent 30 requests a second for up to 10 s to match it.
A follower now tries nothing, and does not hurry its calls, while half of its last 24 have failed and its last three have not all succeeded. The first half of that rule left 6 of 200 seeds failing, and the whole none.

With 30% refused, a leader that had lost the bucket kept the lead for over 6 s on about one seed in a hundred. A follower gains on it only between a success and the next failure,
and each failure slowed its calls, so it gained for only about half of the time. It now keeps its pace once the leader has failed for 1.5 s.
