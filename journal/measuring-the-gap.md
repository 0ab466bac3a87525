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
Gateways now wait as `Retry-After` asks and have two posts in flight, and learners run at a low priority.
