# Policies in a file, and patterns

A new measurement was kept for ever, and `policy retention '*' 30d` set a policy on a table named `*`.

## Where a pattern lives

| Option | Verdict |
|---|---|
| The leader sets policies on the tables that it finds | Not built. Points past the retention would be confirmed and then expire, and an outage of maintenance would leave tables with nothing. |
| A list of patterns in the state, with an order of its own | Not built. It needs its own stored form, patch for readers, checks of a chain, history and undo. |
| A pattern is the record of a table with no rows, whose policies are marked | Chosen. It adds one field, and all of those work as they are. |

The price is that only a trailing `*` is possible. A new table looks up each prefix of its name, so no index has to be kept in step with undos and loads.
The mark is needed because older clusters may have policies on a table named `*`. Those must not begin to expire every new table.

The first commit copies the chain whole or not at all, since a retention without its rollup loses points. Adoptions and copies from backups get nothing: a table that is copied out to repair a mistake would otherwise expire at once.
An inherited retention cannot be undone. Many tables may begin in one entry, and an undo names an order by its entry's index.

The model of points has patterns. It finds each of three planted bugs, and it found a real one once a history could restore a backup from before the table's first point.
The restore records that the table has lost rows, and I had counted such a record as use, so the table began again with no policy. It now passes 600 histories.

## The file

It is YAML, through one decoder that refuses unknown keys. The tables are a list, since a key that begins with `*` is an alias in YAML.
Tables that the file does not list are left alone, or each run would clear what the patterns had given. `apply` is ordinary orders, so it is not atomic. Its phases put whatever can lose data last.

Of 27 variants of a file as people save it, 20 gave the same result, 3 were changed on purpose, and 4 were refused. Three of those messages named no cause, and were reworded.

## Figures

On four shared cores:

| | 10 tables | 100,000 tables |
|---|---|---|
| The first commit of a table that gets two rollups (`BenchmarkANewTableBesideOthers`) | 0.14 ms | 0.08 ms |
| Writing the file, reading it and comparing it (`BenchmarkExportReadAndDiff`) | 1 ms | 9.9 s |

A first `apply` of 100,000 retentions to three writers took about five minutes on those cores, and slowed to 200 orders a second. Each order that could be undone then copied the list of all such orders, which [it no longer does](testers/operating.md). An export of them took 2.7 s and 650 MB.
