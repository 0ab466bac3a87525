# Moves, promotions, restores, copies and erasures

The tester is a model. It ran real processes for 30 minutes on two cores of a crowded machine, from 2dad36c7 to def99dd4.

## Finds

| Case | Origin | State |
|---|---|---|
| `restarted-old-cluster-confirms-writes-after-it-was-told`: 181 lost writes in three starts, and a green status | Gap in a fix | 1a9c752e cures the plain case. **Left:** if the first read of the mirror's word is slow or gets 503, 7 or 34 writes are confirmed (one run each). `/readyz` stays 200. |
| `one-new-point-lets-a-copy-bring-back-erased-rows`: 100 of 100 | From a fix | 9012178c cures it. **Left:** `MODE=hidden`, a delete that can still be undone, with another turbine's point in its span. The delete's record does name the copy. |
| `restore-of-a-shorter-undo-window-makes-an-open-order-final`, with no warning | The release too | Passes at def99dd4. |
| `mirror-gives-up-telling-the-old-cluster`, after one failed read or a restore | Gap in a fix | Passes at def99dd4. |

## What held

- **78 planned moves** with kills, pauses and bucket faults of writers and of `promote`, beside retried plain commits and points. The 59 that claimed every commit lost none of 22,089. None of 6,517 points was lost. The 18 at level 7 claimed nothing, and lost 32 of 7,577 plain commits, mostly with mixed builds or an unreadable announcement. Three more runs failed in set-up; the one examined had started the release on level 8, a fault of the harness.
- **A broken-off move,** at levels 7 and 8: commits wait for the bucket, also under a new leader, and are plain after 2 minutes. Status does not say that they wait.
- **The old side:** a restore, `standby remove`, adding the standby again, and a failback beside a stale mirror stopped no cluster wrongly.
- **A standby with versions** (a mock): no early `erased`, also with a backup's hold and across a move. It came once versions expired.
- **Seven objects of 64 to 72 MiB,** with cut reads, lost answers and damaged earlier copies, arrived intact.
- **14 lines** from a scoped sender forged nothing.
- **Five random walks** of 10 families through the raise, with restores, copies, undos and a move, changed no answer but one: rows past a final retention went at the finish.

## Changed tests

- `theFinishNamesWhoIsInItsWay` skips one refusal unless it starts at the last release's level.
- `TestTheReleaseUndoesAndEitherBuildRestoresFromAnArchiveOfBoth` switches all nodes, and no longer only the writers.
- The known bug of a lost forecast is narrowed to the first forecast.
- The mirror's large object is now only in the long tests, where it is stricter.
- The test of a standby's versions never checks that `erased` comes.
- The rest that were read are as strict. Chaos is stricter.

## Leads

- With writers that have lost their bucket, `promote` rightly refuses. With `--lose-the-rest` it says "fenced" and that they "had stopped" or were out of reach, though it has just seen them save. They confirmed 37 more plain commits in 5 s.
- By reading, a cluster that was told refuses the retry of a change that it had saved.
- Not tried: a full temporary folder in the mirror, late uploads, a real store with versions, and a targeted case for patterns at the raise or a dropped rollup's retention.
