# Partial writes, and writes that come late

A request used to be saved whole or not at all, which sounds like the safe choice. With real clients it loses data, because none of them sends
a batch again after a 4xx. One batch of 999 good points and one from 1970, before and after:

| Client | To | Saved before | Now |
|---|---|---|---|
| Telegraf 1.37.2, `influxdb_v2` | a writer | 0 (422) | 999 |
| | a reader | 0 (421) | 999 |
| Telegraf, `influxdb` | either | 0 (no such endpoint) | 999 |
| influxdb3-go 2.17.0, version 3 | a reader | not run | 999 |

Telegraf was built from its Go module with only those plugins, and run once by hand. influxdb-client-go is in the tests. No Python client was run.

## What the clients' sources showed

- Telegraf's version 1 output drops its batch on **any** 4xx, 429 included. So `/write` sheds load with 503.
- Its version 2 output halves a batch on 413. That limit is therefore the one that still refuses a request whole.
- influxdb-client-go hides an error that says "partial write" or "unable to parse", which are InfluxDB's own words. Ours avoid them.

## Going on after a bad line

The decoder can go on after an error, but only from where it stopped. A line that was cut off inside a string then swallows the good lines up
to the next quote. Starting again at the next line feed has the opposite fault: if a line with a sound string of several lines fails on its
timestamp, the inside of the string is saved as points. So a small scanner finds the end of a bad entry, and takes a quote for closing only where a
value can end. A new decoder starts there. That costs an allocation for each malformed line, and is why a request is given up after 100,000 of them.

A line is read whole before any of it is added, so nothing has to be undone. In alternating runs on a busy machine ingest took 414 to 608 ns
a point, and 435 to 630 before: no difference can be seen.

A policy can change between the door and the commit. The first plan was to keep each row's line number, to name the rows afterwards. It is less
code to keep the text, which is charged to the buffer anyway, and to parse it again when the catalog refuses.

## A reader

A redirect would be cheapest, but Go's HTTP client drops `Authorization` when the host changes, and the 401 loses the batch. A plain 503 loses nothing
until the client's buffer fills, which a gateway that knows only a reader would reach. So a reader proxies, as it does for other changes, and answers 503 only
when it cannot.

## Two buckets

These were only reasoned about; the last was built.

| Option | What goes wrong |
|---|---|
| The bucket becomes part of the table's name | Every existing query and policy misses the new points. |
| The bucket becomes a tag or a shard | A point from before the upgrade is no longer overwritten by its correction. Queries and rollups add staging to production. |
| A second bucket is sent to a table of its own | It gets 204, and no retention or erasure covers it. |
| One bucket for the whole cluster | Two programs that each name a bucket, for different measurements, work today and would stop. |
| **A table keeps the first bucket that is named for it, and refuses another** | Two fleets that send one measurement under different names must agree on one. They are told so. |

The name travels in the first commit, so the log decides a race, and later commits carry nothing.

## A write whose client has left

The writer checked for a hang-up before the upload, and afterwards only whether *all* clients had left. One patient client thus carried the others' points in,
over a correction and an erasure. Now the flush starts again without them.

That leaves a commit that is already on its way. With one link cut for 3 s, it arrived afterwards and undid a correction, although the writer had seen
the client go. No timer on the writer can help there, nor on a writer that is suspended. So the change carries a time, and the log refuses it later than that.

One fixed time is wrong at one end or the other: 15 s is long enough for an operator to erase a turbine, and 2 s would fail every write while commits are slow. So
it is a lease of 2 s. When the log refuses one as late, the writer looks at its clients again and takes one twice as long, up to 15 s from the request's arrival.
The files are not uploaded again. Cancelling the commit at the hang-up was rejected: it leaves the outcome unknown for every patient client of the flush, and cannot recall what was sent.

What remains is the lease itself. A client that hangs up, writes elsewhere and corrects within 2 s, while the first commit is held up for less than that, can still be overtaken.

The first test of this used a link that was 4 s slow, and passed with the lease set to 20 s, so it showed nothing. Why the commit never arrived there was not looked into.
The test with a cut link fails with that lease.
