# Warming a new reader

## The problem

Readers are autoscaled, so they are often cold. [A day of dashboards](dashboard-speed.md#what-stops-the-targets) left the mix's p99 at 4.7 to 6.7 s for a reader's first 20 s.
Its two cores needed about 10 s to see each of four panels once, and every other query waited behind that. Asking a new reader each panel twice, from outside, took p99 from 4,658 to 247 ms.
So the questions were what a reader should be told, and by whom.

## What a hint is

| Option | Verdict |
|---|---|
| The text of recent statements | Not built. It has the values of tags, and so the name of a turbine that may since have been erased. It would also run one user's query on another node, and cover only InfluxQL. |
| A list of the cache's keys | Not built. It is large, names files that are soon merged, and cannot give the results of slices. Sending those results would let one reader forge another's answers. |
| The planner's question, with names, dropped once its table has a delete | Not built. A reader's state does not say when a table last had one, and the rule would have to be right for drops, expiries and undos too. |
| **The planner's question, with no value and a checksum for each name** | A new reader matches the checksums against its own catalog and the footer of each tier's largest file. A name that has gone matches nothing, with no rule at all. |

A checksum of a short name can be guessed. So only nodes may fetch hints, and those can read every table anyway. A field that the largest file lacks is not warmed, and neither is a packed file's.

A shape that picks some series cannot say which. So the reader fetches that field of all of them, and builds [their directories](few-series.md). The first version also added them all up, twice, which nothing needed.
Only shapes that were asked twice are told, so one large query by hand delays no reader. Raw points and lists of names leave no hint.

## Who tells it

| Option | Verdict |
|---|---|
| Through the writers, on the feed | Not built. It would outlast the loss of all readers. But it needs new messages, and a writer would hold what any reader's credential sends it. |
| An object in the bucket | Not built. Readers may not write, and an erasure would have to find it. |
| **Ask four other readers** | No format and no level. A reader keeps the hints that it was given, with their age, so they outlast a roll. If all readers start together, all are cold. |

## What it gains

These are single runs of `keelson bench dashboard-mix` on four busy cores, with one writer, one reader and a local bucket. Two thirds of the queries are alerts. No answer was wrong.

| p99 in the first 20 s, ms | The first reader, which has no hints | The one that replaces it | That is ready after |
|---|---|---|---|
| 120 queries a second, 2 million points a second, six hours of history | 1,364 | 215 | 2.8 s |
| 450 queries, a million points, three hours | 349 | 86 | 1.2 s |

With a day of history and a bucket that takes 40 ms, a reader was ready after 5.7 to 7.4 s. That cluster was [overloaded](few-series.md#alerts), so it gave no figure for the p99. On a host that withheld half of the cores, one took 13 s from its start, which includes its join.
