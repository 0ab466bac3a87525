# A test of the operator's tools

The tester is a model that wrote none of this. It read the manual and the code, and ran unchanged processes of ad291e16, with the default undo window. In some cases `--erase` stands for that window's end.

## Finds

Each failed two or three times of as many, and passed with its trigger left out. All came from reading.

| Case | Class | What happens |
|---|---|---|
| `going-back-makes-a-hidden-retention-final` | LOSS | The restore's easing order is final, which finalizes an earlier retention that could be undone. 30 of 100 rows are left. |
| `going-back-lets-points-expire-beside-a-rebuilt-rollup` | LOSS | A rollup was dropped and set again. The drop is repeated and the retention is not paused: 0 of 100 points. |
| `going-back-lets-points-expire-before-a-later-integral` | LOSS | Nor is it paused for a later detail, so the integral is lost. |
| `going-back-forgets-a-longer-retention-that-was-undone` | LOSS | Against the manual's words: 0 of 100 rows. |
| `going-back-gives-an-exempt-table-to-a-pattern` | LOSS | New points expire, unreported, unless the operator repeats the policy in time. It was an earlier tester's lead. |
| `job-deletes-lists-an-original-that-a-backup-needs` | LOSS | An erasure overtakes a hidden delete. The operator deletes the listed original, and the held backup's copy fails. |
| `scrubbed-original-undoes-a-correction` | LOSS | After an erasure by the manual, the regular adoption turns a corrected 1001 back into 1. |
| `copy-leaves-out-a-delete-that-was-undone` | WRONG | The copy silently has 50 of 100 rows, even with `--undo-all`. The manual can be read to allow it. |
| `copy-from-a-drills-backup-brings-erased-rows-back` | WRONG | A backup of another history is accepted, and 50 erased rows return. |
| `audits-drop-file-makes-a-hidden-drop-final` | PROMISE | The printed command blocks the undo of the whole table for good. |
| `printed-vouch-makes-a-repeated-drop-final` | PROMISE | So does the `vouch` that a restore prints. |
| `advised-adoption-into-another-table-is-refused` | PROMISE | A refusal's advice does not work. |

The first five are all in `internal/recovery/restore/retention.go` or its caller. In the first four the backup's hold still has the objects, so an operator who notices in time should be able to recover again.

## What held

- **36 random histories** of 55 or 70 steps ran to their end beside a model, on one writer, a reader and a compactor. They mixed writes, adoption, deletes, undos, retention, pauses, kills, `drop-file` with reopening, backups, copies of tables and rollups, restores, going back by the runbook, and going forward. Eight began on b27aac5c, and were rolled and finished.
  About 155,000 comparisons of whole windows showed no difference, and nor did raw rows, copies or InfluxQL. A planted fault was caught. One history ended with a window that was not whole, after a rollup's file was dropped under a retention. That was not traced.
  Four more reached the script's time limit on full cores, at or near their last steps. Nine stopped at faults of the script, and three short ones passed before it was mended.
- **Two runs under load** had three writers, 1.6 million rows, and 52 kills, pauses, wipes and replacements. All 66 copies from backups had every write that was confirmed before the backup, and none that was sent after it. No audit found a missing object or a differing replica. The final counts were exact.
- An original that was handed over again after going back stayed held for a later backup, and for going forward.
- `policy apply` refuses on a cut-off reader.

## Leads

- `policy export` on a cut-off reader prints outdated policies with no label. Seen once.
- A rollup that was set after the backup and then cleared does not pause the retention either. Seen once.
- A copy from a backup within a drop's window says "Copied 0 rows", and exits 0. Seen once.
- By reading, any `vouch` blocks a hidden drop in its family, and `drop-file` blocks a reopen.
- By reading, after `--undo-window` is shortened, a later retention finalizes an earlier one before its deadline.
- The advice for Spark's removed files probably waits 72 hours.

Not tried: TLS, buckets with versions, conversions from below level 6, `audit --mend`, paged readers.
