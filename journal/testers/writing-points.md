# Writing points and reading them back

The tester is a language model. It ran real processes on four crowded cores, and compared with the last release where that has the feature.

| Tried | Result |
|---|---|
| Steady writes, bursts and a backfill on a store whose calls take 1 to 3 s | **Most were refused,** where the last release saved all. [Mended](../admission.md#a-store-that-is-slow-whatever-it-is-sent), but for one known issue. |
| A table that hangs beside others | Steady writes passed. In simulated time, **a third of the writes that came in bursts were refused.** Mended. |
| A burst after an outage of 9 s | 20 of 100 writes were refused once, where the last release refused none. That stays. |
| Disks that take 0.9 s to sync; a bare majority on a store of 1 to 1.5 s | Nothing was refused. |
| All three write endpoints on each kind of node, through six errors of the store, restarts, a lost majority and a freeze | No 4xx in 3,300 writes, and no confirmed point was lost. |
| Batches that are large, wide, of 1,500 tables, of 5,000 days or of long strings, also twelve at once on 512 MiB | Each was saved, or got a status on which agents retry. |
| 24 writes whose client hung up, behind a stalled upload or on a frozen writer or reader, and then corrected or deleted the point | None landed over the later change. |
| `keelson import` of 1.5 million lines over TLS while all writers crashed; 44 forms of a small file | The totals were right. Each file was loaded, or refused with its cause. Of two exports that were joined, each with a byte order mark, the second's first comment is refused as a line. |
| 5,500 InfluxQL statements on fields of eight mixes of types, against a record and across raw points, rollups and expired points | No wrong answer. |
| `--max-staleness` on a frozen reader, with the writers up or frozen | Each answer was fresh, or refused. |

Imports with a token, proxies that set `X-Request-Start`, and overload at full size were not tried.
