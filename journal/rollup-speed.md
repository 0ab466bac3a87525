# The engine at 2 million points/s

This is the first design. [Vectors](kernel.md) have replaced its scan.

A one-minute window is 120 million points, and the leader alone must roll it up in under a minute without starving its Raft loop.

## Partial sums were not needed

The first plan was to store sums at each flush, and to add those up when a window's files provably share no point. The proof is
the hard part: five writers' files all overlap in time, and a retried write repeats points in another writer's file. It would also
be a second way to compute an answer, beside the one that honours deletes.

So the plain way was measured first: read everything through the scan that queries use. On one core, with 14,000 series and ten
fields to a line (`go test -bench . -cpu 1 ./engine`; the range over runs on a shared machine):

| | ns for each point |
|---|---|
| Parse and encode | 280 to 640 |
| Roll up | 93 to 145 |
| Rewrite | 185 to 260 |
| Query one field | 410 to 660 |

That puts a window at 11 to 17 core-seconds, plus the bucket's requests, and tables are rolled up side by side. Partial sums were
never built. Each scan uses one core, and a node runs scans on at most a quarter of its cores.

The limit that remains is one table's window on one core, which by that table is about 7 million points/s in a single table. Lines of one field should be
several times dearer for each point, as most of the cost is by row. That was not measured.

## What the profiles showed

- **Interning was a wrong guess.** Series were interned with package `unique`, to make them cheap to hash and compare. On a real
  reader the lookup took 40% of all processor time, since each one follows several cold pointers. A private cache in front of it
  changed nothing measurable. Plain strings took a query from about 710 to 440 ns a row (two runs each), and removed code.
- **Frames were too large.** At 16 MiB a query of 480,000 rows allocated 208 MB. At 1 MiB it allocates about 40 MB and takes half
  the time. Rewrites keep large frames, as each becomes a row group.
- **Ingest made 210 bytes of garbage for each point**, and a writer collected more than once a second. With the machine
  oversubscribed, those pauses had a median of 19 ms and reached 289 ms. Recycling the slices of frames by size brought it to 77 bytes.
  Its effect on pauses and elections was not measured.

## On real processes

`keelson bench steady --points 2000000` with 5 writers and 3 compactors, on 32 cores.

| Machine | Readers | Window | Points/s | Rollup visible after its window | Elections |
|---|---|---|---|---|---|
| Otherwise idle, 45 s (9c74e3f) | 60 | 30 s | 1,995,428 | 5.7 s | 0 |
| Otherwise idle, 125 s (337600b) | 60 | 1 min | 1,998,368 | 6.8 s, and 11.2 s at worst | 0 |
| Shared, load average about 200, 150 s | 6 | 1 min | 1,279,296 | 30 s | 14 |
| Shared, load average up to 275, 200 s | 60 | 1 min | 1,238,439 | 31 s | 6 |

No run gave a wrong answer. The rollup figures include a delay of 2 s, and leave out windows with a write in doubt. In a minute of
the last run each writer used 0.4 to 0.6 of a core, each compactor 0.4 and the bucket 0.9. Compaction had then merged the busiest
table into files of about 30 MB up to a minute back, and was behind by 360 files.

The first shared run showed a backlog that fed itself. Clients gave up after 2 s and wrote elsewhere, while writers went on saving
the first attempts. A write now gets 429 if it finds no core within a second, and is dropped if its client has left. A query waits
5 s at most. The second run had those changes and was still far from its rate, so they are no cure for a machine that is several
times oversubscribed.
