# Dashboards in earlier builds

This was the section of the [page of figures](../docs/performance.md#dashboards) up to a3fa09d8. Its tables are of several commits.

```sh
keelson bench dashboards --realistic --small-readers --readers 4 --compactors 3 --files 1000 --trials 1 --duration 6s --settle 33s --queries 200
```

A fleet of 14,000 turbines has a day of history, with one raw point a minute and rollups of full size. Each reader has two cores, and is asked in InfluxQL.
The figures are from one run on 24 cores, with other runs on the other 8. No answer was wrong. That run came before readers were warmed and rollups were laid out by field.

| | Target | Measured | Bucket requests a query |
|---|---|---|---|
| A day by site, cold | 3 s | 1.9 s | 2,916 |
| The same after a new minute: median; worst | 140 ms | **186; 327 ms** | 4.5 |
| 15 minutes by site, queries a second for a core | 50 | 266 | 0; 176 cold |
| A random turbine's day, cold | 50 requests, 3 MB | **7.5 MiB** | **118** |
| The same, queries a second for a core | 100 | **76** | 5.8 |
| Latest values, warm | 50 ms | **205 ms** | 5.7; 755 cold |
| 200 mixed queries a second at peak ingest on 8 cores, p99: the first 20 s | 0.5 s | **6.7 s, and 15 of 4,000 failed** | 4.8 |
| The next 20 s | 0.5 s | **0.83 s** | 0.8 |
| The next 20 s, through a failover | 0.5 s | 0.36 s | 0.5 |

A refresh waits for two requests in turn, and a cold reader needs seconds of both cores for the day. A turbine's cost follows the number of its files.
Merges seem still to have been under way in this run, since warm queries made requests. [The journal](dashboard-speed.md#two-runs-of-a-day) says what bounds each miss.
A range that [begins within a minute](../docs/reference/influxql.md#name-the-raw-table) costs more at the full rate of points than it does here.

These panels of the same fleet were measured since, once each, on a busy machine. The cold ones have ranges of whole hours.

| | Target | Measured |
|---|---|---|
| A day by site, cold: requests; processor time | 500; 1 s | 356; **1.2 s** |
| A random turbine's day, warm, queries a second for a core | 700 | **560** |
| One site's day, warm: processor time; requests | 40 ms; none | 13 ms; **0.3** |
| p99 in the first 20 s of a reader that replaces another, at 120 queries a second and six hours of history | 0.4 s | 0.22 s |

With `--alerts`, the mix also has rules on the last five minutes of each turbine and site. The target for 3,000 queries a second on eight readers is a p99 of 0.5 s with no failure, and **it is missed**.

```sh
keelson bench dashboard-mix --realistic --small-readers --readers 8 --compactors 3 --files 0 --settle 10s --queries 1000 --alerts 2000
```

| 20 s each | Answered a second | Failed | p99 | Bucket requests a query |
|---|---|---|---|---|
| All readers cold | 2,340 | **22%** | **12 s** | 0.56 |
| Calm | 2,370 | **21%** | **9.2 s** | 0.11 |
| Readers are replaced | 2,380 | **21%** | **5.3 s** | 0.29 |
| A failover | 2,730 | **9%** | **4.5 s** | 0.13 |

That is one run on 32 idle cores, with no wrong answer. It came before scans had their own queue for the cores. [The journal](busy-readers.md) says what bounds it.
With one writer, three hours of history and `--store-delay 40ms` in place of `--realistic`, one reader answered all of 375 a second. Its p99 was 0.22 s in calm, 0.18 s while it was replaced, and **1.7 s** when it began with no hints.

These are of one reader with two cores, on a busy machine and a bucket with no delay. The day has 1.2 million rows of ten fields, and the week 14 million rows.

| | Target | Measured |
|---|---|---|
| A turbine's raw day as Parquet | 0.5 s; 256 MiB | **0.8 to 1.2 s; 229 to 281 MiB** |
| A week by site with a condition on a field, on a reader of 4 GiB | 1.2 s; 256 MiB | 0.9 s; **315 MiB**, with its cache |
| The same on a reader of 256 MiB | | 1.9 s; 194 MiB |
| Twelve exports of that day at once, on a reader of 512 MiB | None fails | All within 10.6 s; 334 MiB |

The next table is from three runs with `--history 1h --settle 0s --duration 2s`, and without `--readers`, `--compactors` and `--queries`.

| Through `Query`: cold requests; cold MiB; queries a second for a core | Measured |
|---|---|
| An hour by site | 234–250; 22–31; 284–347 |
| 15 minutes by site | 60–70; 6–7; 165–197 |
| A random turbine's hour | 190–195; 17–19; 37–62 |
