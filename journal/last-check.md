# The last check of the promises

The checker is a model that wrote none of the product. It checked commit **4e350cff**, with real processes on one machine.

**No answer was wrong, and nothing that was confirmed was lost,** apart from what a restore or `--lose-the-rest` says that it gives up. One of six runs of `keelson chaos` failed, and some promised times were missed. [The misses](#the-misses) has them all.

## The method

A recorder that shares no code with Keelson loads a cluster, injects faults, and judges every request and answer afterwards. It is the one of [the earlier tests](testers/promises.md), whose last port had not been kept.
[This patch](promise-checker.patch) brings it from b27aac5c to this build, and adds the undo window, the standby, scopes and exports. Its README names each rule that was loosened, with the promise that has changed.

Four clusters at a time shared 11 cores, on a machine whose load average was 130 to 550. So a missed time says little by itself. No run was repeated.

| Run | Writers | Seconds of faults | What it had |
|---|---|---|---|
| Ordinary | 5 | 330 | Kills, pauses, cuts, old and wiped disks, a failing bucket, and clients that hang up |
| Harsh | 3 | 260 | No majority, a bare one with no bucket, very slow disks and links |
| Long | 5 | 170 | Pauses and outages of 45 s |
| Zones | 5 | 150 | Lost zones, and paged readers |
| Members | 5 | 240 | Changes of the voters and of the credentials, with TLS and scopes |
| Three failures | 5 | 120 | 50 passing readers, buried leaders and frozen ones, all at once |
| Wide | 3 | 130 | A table of 9,000 series |
| Clocks | 3 | 150 | Wrong clocks on some or all nodes |
| Restore | 5 | 150 | Three restores under load |
| Standby | 3 | 170 | Mirrors that are paused and killed, and a promotion beside the running cluster, with TLS and scopes |
| Lost region, twice | 3 and 5 | 150 and 120 | The same mirrors, and a promotion with `--lose-the-rest` |
| Roll | 3 | 270 | A roll from b27aac5c between faults, and the finish |

These 13 runs had 172 faults. All had deletes, erasures and mistaken policies, and 865 orders were undone, under a window of 20 s.
`keelson chaos` ran at random with 3, 5 and 7 writers, and in each of its three scenarios. Those runs had 444 faults, of which 13 were power cuts, and two of those struck every node.

The recorder's rules were tested by spoiling records in 70 ways, 18 of them new. Each was caught in at least one record. Some are missed in a record that gives their rule nothing to judge, or in which the edit happens to be harmless.

## The promises

The promises are those of [the manual](../docs/promises.md) and its pages on each feature. Each number counts the times that a rule was judged.

| Promise | What checked it | Recorder | `chaos` | Result |
|---|---|---|---|---|
| P1 A saved change stays | Every node's last listing | 223,832 | 296,935 | Held |
| P1 A refused change is never applied | The same | 48,620 | 118,018 | Held |
| P1 A retry gets the first answer | Indexes of retries | 9,547 | | Held |
| P1 Each saved point counts once | Raw answers, against a model | 11,951 | 974,459 | Held |
| P1 A confirmed point or order is archived | The bucket's writes before each answer | 29,537 | | Held |
| P1 A restore gives those back | Queries after restores and promotions | 911 | | Held |
| P1 It loses only plain commits of the last 0.4 s, or of an outage | Each commit | 7,078 | | Held |
| P2 Only writers vote and lead | Every status | 28,560 | 30,641 | Held |
| P2 A removed writer never does again | Statuses and terms | 13,956 | | Held |
| P2 A change without the right is refused | Forbidden requests | 2,231 | | Held |
| P3 A window lands once | The history of runs | 40,914 | 154,336 | Held |
| P3 A rollup is exact before `wholeUntil` | Answers, against the model | 44,119 | | Held |
| P3 No maintenance is skipped | Every rollup is whole at the end | 1,040 | 97,260 | Held |
| P3 The bucket refuses an old term | Its writes | 16,318 | 199,063 | Held, but for one within a stated limit |
| P3 An object outlives its file by the grace | Its deletes | 74,202 | 40,128 | Held |
| P4 A change is saved every 10 s | Gaps between saves | 63,200 | 28,785 | **2 missed** |
| P4 A rollup lands every 12 s | Gaps between runs | 36,499 | | **3 missed** |
| P4 A linearizable read is answered every 10 s | Gaps between those | 12,552 | | **1 missed** |
| P4 With no majority, nothing is saved | Every answer meanwhile | 10,439 | 28,350 | Held |
| P4 A change is then refused within 2 s | The same, after the first 3 s | 6,604 | In the row above | **7 missed** |
| P4 Readers keep serving | Plain reads meanwhile, on all nodes | 1,248 | | Held; a leader refused 3, as P5 says |
| P5 Linearizable reads | Indexes against real time | 36,555 | 133,305 | Held |
| P5 An answer is as fresh as its label | The same | 64,294 | 173,682 | Held |
| P5 A listing is the state at its index | The rebuilt log, on paged readers too | 29,199 | 77,778 | Held |
| P5 A watch has no gap | Every event | 128,694 | 220,119 | Held |
| P6 Nodes recover by themselves | Readiness after each fault; in `chaos` also idle jobs at the end | 211 | 469 | **1 failed in `chaos`** |
| InfluxQL gives what all raw points give | Answers, against the model | 31,705 | | Held |
| It refuses only what needs expired points | Each refusal | 1,478 | | **9 flagged** |
| An undo brings back exactly its rows | Answers after an undo | 80,249 | | Held |
| An undo is not too late within the window | Each undo's answer | 1,787 | | Held |
| No delete is final or removed before that | The list of deletes | 1,491 | | Held |
| A final or erased order is never undone | Undos, some of which raced an erasure | 1,334 | | Held |
| No answer counts a hidden delete's rows | Rows past `wholeUntil` too | 2,854 | | Held |
| An erased delete's old objects are gone | The bucket's deletes | 8,414 | | Held |
| A standby's lag is never understated | Reports, against confirmations | 1,074 | | Held |
| A promotion reaches each reported index | Three promotions | 1,074 | | Held |
| A fenced cluster confirms no write or delete | Requests after the promotion | 86 | | Held |
| A scope shows its own rows, and no others | Answers, against the model | 2,373 | | Held |
| A line outside a scope is refused | Such lines, and RPCs | 1,229 | | Held |
| An export as CSV is exact | Exports, against the model | 5,082 | | Held |
| `criticalZones` is right | Statuses during faults | 959 | | **3 missed** |
| A reader follows a writer of its zone | Traffic, after 5 s of calm | 122 | | **8 missed** |

## The misses

These four have new rows in [the known issues](../docs/known-issues.md). None has a test, and no fix was tried.

| What was seen | Why |
|---|---|
| `keelson chaos --duration 180s --writers 3 --seed 205` failed P6. A rollup was still listed as `failing` 5 minutes after a 403 of 1.5 s. | The 403 met the seal of one of a job's keys. The window landed in that term, and the rollup was whole and not late. We believe that the failure was noted after the landing. Only a later job of that window clears it, or 20 minutes. |
| A leader that woke from a pause of 17 s had `bucket_fails` for 30 s, with a sound bucket. `criticalZones` did not count on it, and was empty for 6 s in which changes were saved. | By reading, one call that spans the pause counts as 3 s of failures, and a follower makes no such call again. This was seen before the last commit, at 87a154f4, after several pauses but not all. |
| Nothing was saved for 24.7 s, and no rollup landed for 28.8 s. | Each writer's link carried 123 kB/s, and clients sent four changes of 1,000 files each second. Alone, that fault gave gaps of 6.5 and 10.5 s, and on b27aac5c of 6.6 and 13.4 s. So it is not shown to be new. |
| InfluxQL refused 4 queries of whole windows, since two rollups "may each hold points that the other lacks". | Each was over a window that a delete had cut with `widen`. The refusal gives no wrong answer, but the manual does not name it. |

The manual already admits these:

| What was seen | Why |
|---|---|
| Nothing was saved for 14.9 s. | A bare majority had no bucket. |
| Rollups took 21 and 23 s, and a linearizable read 12.5 s. | Syncs took up to 1.7 and 2.6 s. |
| 28 of 214 changes got an unknown outcome in place of a refusal. | They were sent in the first 3 s without a majority. |
| A killed leader's held upload was stored after a restore. | Its key was made 0.26 s after the archive's last segment, and no writer was left to ask. The sweep deleted it. |
| `criticalZones` was empty in 3 statuses. | Two writers were lost 2 s after a third had got its bucket back. |
| InfluxQL refused 3 more queries in the same words as above. | Each was over a window that a delete had kept. One was answered by b27aac5c, before the roll. |

These were not settled:

- Seven changes through a reader and a compactor got an unknown outcome, 10 s into an outage of a bare majority's bucket. That fits the known issue of a writer that pauses, but no pause was shown.
- Readers followed a writer of another zone for some seconds, with no fault. In an earlier run all three moved at once and came back 3 s later, as they would from a writer that the machine had slowed.
- The ledger was once written 100 times in 12.6 s, where the rule allows 97. It began with a second of over 200 changes, for which the manual allows more.

Two flags were the recorder's own. An export that is refused has no index, so the recorder did not see that a mistaken retention of 1 s stood at the time.

## Found and fixed before the last commit

A standby's lag could be understated by the time since the cluster's last tick. One answer said 0.06 s, with the node's staleness, while the standby lacked an older confirmed change. It showed in 6 of 303 answers in two runs. 28667e19 fixed it.

## The README's two commands

Another model that wrote none of the product ran them from a fresh clone of d846b70c, on two cores of a busy machine. `keelson dev` printed its totals within 8 s, and both rollups had the points and the sum that were sent.
`go test ./...` passed in 5 min 53 s with its compiling, and in **3 min 31 s** once compiled. The aim is 3 minutes.

## Lasting seeds

The lead developer ran these, and wrote some of the product. Of 1,550 lasting seeds from 730400000 on, which nobody had run, two failed at 4e350cff. Neither lost anything or gave a wrong answer, and neither was traced.

- In seed 730407704 the ledger was written 9 times a second, with one of three writers paused and the others under load.
- In seed 730412168 a rollup was 21 s late. The bucket throttled every writer, and the leader also had a slow bucket and a cut link.

One change to the product came after that commit: [a follower's luck on a slow bucket](bugs/one-quick-call-shortens-luck.md).

## Beside the last release

The gap, the processor time and the dashboards were timed beside b27aac5c, also by the lead developer, and are on [the page on performance](../docs/performance.md#rollups-at-peak). The two benchmarks ran side by side on 16 cores each, after the machine's memory had been touched once.
These earlier figures are of a3fa09d8, with four crashes in each of three runs:

```sh
LOAD="--realistic --files 0 --feed C"
keelson bench due-crash $LOAD --writers 5 --rate 300 --window 10s --windows 1 --trials 4
keelson bench drain $LOAD --rate 20 --writer-cores 2 --windows 1
```

| | Target | This build | The last release |
|---|---|---|---|
| The window is whole through a crash: each run's median; the worst | 450 | **494–600; 664** | **743–890; 1,061** |
| The save gap, likewise | No worse | 70–71; 139 | 63–87; 188 |
| A write: median; p99 | 150; 400 | **221–227; 480–508** | **260–264; 695–818** |
| A minute's backlog on two cores | 6 s | 5.9–**6.6 s** | **10.9–11.8 s** |
| Five idle writers, cores | 0.2 | **0.82–0.89** | **0.95–1.00** |

## What was not checked

- **Power cuts** were checked only by `keelson chaos`, and so not together with undos, scopes or a standby.
- **The 5 s of a handover** were not timed, and neither were the sizes of [the requirements](../docs/promises.md#the-requirements).
- **Exports** as Parquet, and those that are large enough to be sent in parts, were not read. Neither were `stddev`, `integral`, `percentile` or `duration_in`.
- **An erasure** was judged by the objects that were deleted, and not by reading those that stayed. A standby's erasure was not judged.
- **Orders** other than deletes, retentions and the drop of a rollup were not undone.
- **Scopes** had one table and one tag, with no pattern and no `--max-tables`.
- **Backups,** adoption, `no_sync`, restores that go back or read a survivor's log, and outages of the bucket of over a minute were not tried.
- **Windows** that a delete has cut with `widen` or `keep`, and points whose write has an unknown outcome for good, are left out of the model.
- **Separate machines** were not used, and the store was Keelson's own.
