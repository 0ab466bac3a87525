# Clients and connectors at ad291e16

The tester is a model. It read the code of InfluxQL, the queries' cache, most of ingest, the Go client and both examples. It then ran unchanged processes on three cores and loopback, with the default undo window unless stated.

## Finds

Each has a script and a note. Each failed at least twice, and passes with its trigger left out. None needs a fault. No loss of confirmed data was found.

| Class | Script | What happens |
|---|---|---|
| WRONG | `join-of-subqueries-repeats-the-last-value` | In `FROM (…), (…)`, a column that the first subquery lacks repeats its last value in empty steps. A sum is 25 for 9, with status 200. |
| WRONG | `watch-shows-rows-that-a-new-retention-hides` | In a retention's undo window, a listing hides 11 of a late file's 21 days, and `Watch` hides none. |
| CRASH | `show-series-kills-a-reader` | Four `SHOW SERIES LIMIT 10` over 800,000 long series take a reader past its 1 GiB. The manual advises 2 GiB, which was not tried. |
| PROMISE | `top-five-of-a-large-fleet-is-refused` | Over 70,000 series, `top(kw, turbine, 5)` and a lone `max` by turbine are refused for "over 200000 rows". |
| PROMISE | `one-misdated-point-breaks-limit` | After one point of 1970, `SELECT * … LIMIT 10` reads the whole table, and gets 429 from a node of 1 GiB. So does falling order after a point of next month. |
| PROMISE | `export-breaks-where-a-sensor-sent-only-strings` | An export of `kw * 1000` fails with a type error if one of its parts has only "n/a". |
| PROMISE | `export-of-steps-in-falling-order-is-refused` | An export of 259,200 steps is refused with `ORDER BY time DESC`, or with `LIMIT 10`. |

## What held

- **The Go client under faults.** Four runs of 120 to 150 s had 68 kills, stops and pauses, beside deletes, drops, retentions and undos. One had an undo window of 15 s. All 67,773 confirmed commits were listed at their index, and none of the 3 refused. Watches had the files of 7,482 listings, and never hid less. Sometimes they hid more, where a listing had dropped a delete from a file; it was not checked that such files lack the rows.
- **Values and embedding.** An embedding program met 20 reopenings within its process, 12 kills and 8 pauses. Its 3,161 confirmed swaps had no fork, and no read showed any of the 3,453 refused. No linearizable read was stale.
- **Points.** Five scoped tokens wrote through all three dialects under TLS, with gzip, `no_sync`, overwrites, two rollups and 22 faults. Of 2,725 writes, 2,604 were confirmed. All 811 checks of raw rows and sums were right, and showed no other farm.
- **`tally`.** Its table and three rollups matched a model in 25 checks, over 1,441 events with deletes by tag and spec, undos and a compactor.
- **Expiry.** 12,000 random statements ran on twin clusters, one rolled up and half expired. About 9,800 answers were compared, and agreed but for the rows that a warning left out. The rest were refused or moved, with a message.
- **Exports.** 44 were compared with JSON for six series, 35 of them of over 200,000 rows. One had an extra row of nulls in a cut step.
- **InfluxDB 1.6.** Of 5,000 random statements 551 differed. About 90 were read, and those seemed to be documented differences or InfluxDB's own faults. The others were not read.
- A cut gzip saved nothing, whole or in parts. A scope did not gain a rollup whose raw table was dropped.

## Leads

- `examples/python/engine.py` ignores a delete's `TagKey`. By reading, it would keep erased rows where a restore has only the hashes. A plain restore used the values, and was right.
- `SHOW MEASUREMENTS WHERE` judges series, where InfluxDB 1.6 judges whole tables. Four conditions differed, and the manual does not say so.
- Fifteen quick reopenings left a reader with 64 more goroutines and 32 more descriptors. They may be idle connections.
- Not tried: cut links, a failing bucket, watches on paged readers, revocation during an export, Telegraf and Grafana.
