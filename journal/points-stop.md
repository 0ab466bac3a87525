# Paging somebody when points stop

A tester (a model) revoked a gateway's token. Every write got 401 for 8 minutes, no alert fired, and `status` said that nothing needed a person. All the problems described the cluster, and the cluster was well.

## Who counts

The refusal of a revoked token happens before any handler runs, and the refusal of a line happens deep in the engine. So the server gives each write a `model.Receipt` in its context, outside the check of the caller, and counts it afterwards.
A method on the engine's host would have missed the first kind, and wrapping the response to read its status would have told nothing of tables.

A sender is named only if the authority has signed its credential, valid or not. The look-up uses the cache of verified tokens, so a stranger costs no second check of a signature, and no memory.

## How every node knows

| Option | Verdict |
|---|---|
| `status` asks each writer | Not built. A paused writer would hold every status up, and a gateway that is refused by a reader would be missed. |
| Members put it into the reports that they send anyway | Chosen. A pulse grows by a few bytes, and by up to 512 while a sender is refused. Only the longest refusal of each node travels. |

The Raft loop reads the meter, so it takes the lock only if that is free.

## When it is a problem

A window of one minute cannot judge a sender that writes every quarter of an hour. So the weights of refused and saved writes fade alike, which keeps their ratio through a pause. A streak is shown until the sender's next write is overdue.
Refusals that may pass, 429 and 503, are left out: `overloaded` and `bucket_down` name their cause, and a second problem would outlast the first.

## The silent table

The counter was the first idea. But past 1,000 tables each writer names other tables, so traffic that moves between writers would look like silence. The newest point comes from the catalog, and is the same everywhere.
One threshold would page for every table of hourly points, or miss a stream for hours. So the rule learns each table's pace in Prometheus.

## Figures

On four shared cores:

| | 10 tables | 100,000 tables |
|---|---|---|
| Counting one write (`BenchmarkCount`) | 44 ns | 46 ns |
| One scrape (`BenchmarkScrape`) | 2.8 ms, 25 kB | 56 ms, 288 kB |

The dashboard's queries have run on a real Prometheus. It has never been opened in Grafana.
