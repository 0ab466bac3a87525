# Clients and connectors, with the default settings

The tester is a model. It ran the unchanged program of 8fd7eef8 as separate processes, on two shared cores, with the undo window of 72 hours. It found five bugs, and no loss of confirmed data.

## Finds

Each has a script and a control that passes. Causes are from reading.

| Find | Evidence | In ad291e16 |
|---|---|---|
| **One `SELECT * ... LIMIT` of millions makes a reader refuse other tenants.** `readSlice` keeps the queries' memory full while it tries narrower slices. | In 3 of 4 runs, 43 to 67% of another token's small panels got 429, over 15 to 26 s, at 512 MiB and 2 GiB. With no LIMIT, none did. | No: it gives up within 2 s. |
| **A token of `--tag farm=north` changes south's figures,** by a field `farm="south"`. | An unscoped `WHERE farm='south'` sums 40 for 840, and is refused after expiry. South's own token is unaffected. | Yes |
| **An idle, small reader refuses exports that group by a tag.** Its own memory does not count as "too large". | 10 of 20 at 320 MiB, in 2 of 2 runs. It was rare at 512 MiB, and absent with the same points at older dates. | Yes |
| **A `SHOW` with 9,000 patterns takes a reader past its memory.** `tablesIn` is uncharged. | 36 KB, 5,000 tables, 512 MiB, about 90 s. | Yes |
| **A tag called `_name` is shown and exported as the table's name.** | InfluxDB 1.6 shows the tag. | Yes |

## What held

- About 18,900 InfluxQL answers, half through a scoped token, matched those of plain tables filled from a model. The runs had tiers, late points, deletes, undos and retentions; three of four also had adopted files, kills, pauses and restores. Refusals were counted, not judged. Names that only hidden rows keep were left out.
- Through HAProxy, under 79 kills and pauses, 5,432 writes were confirmed, and 1,088 linearizable reads showed no lost or foreign point. No scope of 122 passed `--max-tables` under racing writers. Of 65 imports with overwrites, 63 were exact, and two exited 1 with nothing saved.
- In about 3,450 comparisons, the Go client's `Watch` never lacked a file, delete or expiry of a listing.
- 58 large exports in CSV and Parquet, over HTTP/1.0 and 1.1, matched small queries of sampled series. Two more differed only in where their fill began, after expiry.
- Import, query, export, delete, backup and audit worked through nginx and HAProxy. Cut exports, and 120,000 bad lines in a row, were handled. `variants` found no misreading in 23 forms.
- Of 64 odd lines, three differed from InfluxDB: `_name`, a leading tab (refused), and one field twice with two types (taken).
- About 45 other extreme statements stayed within memory, and 18 slow downloads failed no other tenant's panel.
- A rollup stayed with its raw table's scope after a clearing and a drop.

## Leads

- Eight times a watch kept a delete on a file that a later listing no longer showed. Probably that delete hid no row there; this was not checked.
- Four stalled exports of one token held up another's. That is documented, but no token has a share.
- One `median` that outgrows memory fails a few other queries on its way.
- Not tried: scopes on a promoted standby, embedding, values, `Commit` under faults, cut links, and a real Telegraf or Grafana.
