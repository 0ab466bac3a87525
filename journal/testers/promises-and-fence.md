# A test of the promises and the fence

The tester is a model that wrote none of this. It worked from the manual, on real processes, on a crowded machine.

## The promises under faults

A recorder that shares no code with Keelson judged about 80 rules on what clients sent and got back. It made five runs of 3 to 5 minutes in new seeds: ordinary faults, lost zones, harsh faults, wrong clocks,
and the three failures at once. They had hasty clients, undos, and two restores after the loss of every disk. No answer was wrong, and nothing that was confirmed was lost. These rules raised a flag:

| Flag | Why |
|---|---|
| The archive has a hole. | The recorder took the new objects under `log/tails/` for segments. It now passes over them, and the rule holds. |
| Nothing was saved for 15 s. | A bare majority had no bucket, which the promises exclude. |
| A rollup took 15.9 s. | Each sync took 2.4 s, for which the promises allow longer. |
| A change got an unknown outcome in place of a refusal. | It was sent in the first 3 s without a majority, as the promises allow. |
| InfluxQL refused 16 queries of expired points, under rollups whose windows do not divide each other. | Each range was at or next to a delete with `--cut-windows keep`. The message does not name that, and it was not shown that each refusal was needed. b27aac5c refuses in the same words. |

## The fence

A proxy held up three in ten of the jobs' uploads and deletes for up to 50 s, or lost their answers, and paused or killed the sender meanwhile. The grace was 1 s, and turbines were written and erased throughout.
In three runs of 100 s, with 75 deletes, no seal was removed, no old term's upload was stored, and no object held a turbine after its delete said `erased`. Every total was right, no live object was missing, and no garbage was left after 16 s.
A shorter run of b27aac5c removed 70 seals, and stored 6 uploads of an old term after their objects' deletion. The uploads of writes were not held up.

The leader's clock, and then every clock, was set wrong by 5 minutes, about 15 minutes and 3 hours, both ways, with and without a restart. Writes were also slowed by 6 and 12 s, and rollups by 8 s.
Every write was saved, at worst after one 503, and every rollup landed.

## What was found

| Find | State |
|---|---|
| [A restore sealed no open job](../bugs/restore-seals-no-open-job.md). | Fixed for the jobs that a restore knows of. The promises name the rest. |
| No job lands while the store takes 20 s or more to answer each upload. `status` says so, and b27aac5c is the same. | The manual now states that limit. |

In the first two runs of the proxy, one on each build, a writer died without a line in its log, one of them by SIGHUP. The tester sent no such signal, and did not find who did. It never happened with the runs in a session of their own.
