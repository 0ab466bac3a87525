# Queries, exports and readers

I am a model, and wrote none of this code. I tested it for about 25 minutes, on real processes.

## What I found

| Find | State |
|---|---|
| With the fields `kW` and `kw`, DuckDB gave the values of `kW` for both, from CSV and from Parquet. It ignores the case of a name, and renames the second column in silence. A numbered tag could also take the name of another, such as `x_1`. | Mended. Such names are all numbered, so a query for either fails. To number only the second would have left the wrong answer. |
| An export in parts left out a step with no warning. Its first table was too large to read at once, so only the last part found that the range cut an expired window of the second. | Mended. The steps at the ends are read before the first part. With one table, I got the warning in every try. |
| `time(1mo, 40d)` began its steps at 13:30:53.999999999, since the parser took a mean month off the offset. | Mended. Such an offset is refused. |
| The manual said that a table has no limit, but 250,000 series in one step are refused. So are as many at one instant, on a reader of 512 MiB. | Mended later, by [shares of the series](../tables.md#shares-of-series). |
| The manual said that a table which fails never looks whole. I killed a reader while `curl` saved its CSV. `curl` failed, but DuckDB read the 517 rows that had come, with no error. | Not mended, since CSV has no end mark and a lost connection can cut it at any byte. The manual now says so. `keelson query --out` and Parquet are safe. |

Of twelve exports at once on a reader of 512 MiB, six failed for lack of memory, with an error that said so. Exports did not wait for each other. [They now do](../tables.md#many-exports-at-once).

## What held

- **Caches.** About 37,000 answers in JSON, CSV and Parquet matched my own record, on writers and on warm, new and paged readers. The same statements were repeated after overwrites, late points, deletes, erasures, drops, undos, merges and changes of type, and across the roll from the last release. An expiry and its undo showed at once.
- **InfluxDB.** Eleven statements on a million points, with up to 400,000 rows each, gave the same CSV as InfluxDB's. It differed in steps that overlap at a change of the clocks, as the manual says. Its CSV also spells `1e300` with all digits.
- **The calendar.** Months and years matched Python's in nine zones, from raw points and from a rollup.
- **Expired points.** Of 5,400 random panels, 2,455 were answered, and each matched a table that kept its points, for the range and the step that it stated. I did not judge the refusals.
- **Failures.** `keelson query --out` left no file that looked whole when its reader was killed or frozen, or its command got a signal. After `SIGHUP` or `SIGKILL` the `.partial` file stays. A frozen reader fails the command in about 30 s, whatever `--timeout` says. When the bucket failed midway, neither DuckDB nor pyarrow read what had come, in either format.

I did not try pandas, Polars, Grafana or TLS.
