# Measuring the maintenance gap

## The problem

The benchmark said that maintenance was back 0.2 s after a fault, since it timed a small delete. At the customer's peak with 2 million series, the minute that was due came 10 to 17 s late.

## Choices

| Question | Choice, and why |
|---|---|
| When does the fault strike? | At the instant at which a window is due. In the middle of a window a new leader has time to catch up, and the gap was under a second. |
| When is a window whole? | When a reader's listing first says so, if a linearizable listing then shows the same files. The old way counted the window's points after each change of its files, which reads millions of rows. The values are checked afterwards. |
| How do gateways connect? | Each post has a connection of its own. They used to share one with the benchmark's other calls. |
| What happens to posts on a frozen writer? | A balancer sends them elsewhere after a second. With only the client's timeout of 20 s, the gap would have measured that timeout. |
| How fast is the bucket? | Each request carries 85 MB/s. Without that, a file of any size took 40 ms. |
| How can a dashboard be checked beside late points? | Dashboards watch the even turbines, and changes go to the odd ones. |

## What failed

Dashboards first asked for a staleness no greater than the time since their newest window was whole. Just after that instant no reader can meet the bound, and the retries kept it, so those queries spun for 30 s. They now name an index.

The first three runs at 7 million points a second timed no window in 112 s, with a third of the machine idle. Writers reported that the bucket failed and that they had no majority.
The proxies for both run in the benchmark's process. It sent each refused post again at once, with up to 10,000 in flight, and shared 12 cores with the bucket, the readers and the compactors.
Gateways now wait as `Retry-After` asks and have two posts in flight, and learners run at a low priority. Those complaints ended, but the scale still did not hold.

## At the design scale

Each of these is one run of 100 s at c5902c9, on 32 cores. They had feed C, tiers of 20 and 40 s, and 200 queries a second.

| Million points a second | Writers; cores of each | Cores that each used in the first 45 s | First tier, from due until whole | Unasked terms |
|---|---|---|---|---|
| 4.2 | 5; 4 | 1.9 to 2.2 | 10 and 28 s in calm, and 1.8 s after a crash | 1, for silence |
| 7 | 5; 4 | 0.9 to 1.5 | 68 s | 2, for silence |
| 7 | 3; 7 | 1.2 to 2.1 | 79 s | 2, for a step down |

In the first, the host kept the machine waiting for 161 s of processor time, and write p99 was 3.4 s. At 7 million the writers did less work than at 4.2, so something other than their cores held them up.
The likely cause is memory: with no limit a node takes a room of only 6 GiB, and a quarter of that for sums. A twentieth of the series was then run on a busy machine, once with no limit and once
with about a twentieth of that room. Windows of 10 s were 0.3 to 0.45 s late with no limit, and 2.3 to 4.6 s with it. The second tier went from 1.1 to 8.3 s. The full scale has not been run with more memory.

The elections for silence came within 12 s of the start, as the load set in.
Whether the leader or the benchmark's proxy had paused is not known, so no rule of the lead was changed. The benchmark now tells every 10 s how many posts were saved, and why the last one failed.
