# The cases on the last build

A *case* is a script that brings about one situation on real processes, and judges the result. A model that wrote none of the product ran all 392 on commit 4e350cff, 14 at once, on 15 cores that other work shared. The machine's load was 100 to 530.
Of those cases, 22 were ports in place of their originals, and one was a port beside its original. [The patch](ported-cases.patch) has them all. [A second model read the ports](#a-second-reading-of-the-ports), and found nine looser than their originals.

**369 passed in that run.** Of the other 23, three are known issues, one met a rule that had been changed on purpose, and 19 passed when they ran again. None showed a new bug.

## Known issues

These fail as they are written, and each has a row in [the known issues](../docs/known-issues.md). They did not run again.

| Case | Result |
|---|---|
| `bare-majority-saves-nothing-without-the-bucket` | Nothing is saved, since [that would risk a loss](no-fix.md). |
| `full-bucket-frees-nothing` | All 20 expired objects stay. Its port states the quota with `--bucket-quota`, and passes. |
| `store-that-caps-versions` | 37 of 70 points are rolled up. Its store has no versions to delete. It was not ported, since the machine had no MinIO. |

## A rule that changed

`going-forward-after-a-backup-loses-undone-rows` undoes a delete, goes back to a backup from before the undo, waits, and goes forward again. It wants all 1,000 rows.
Its first port let the delete's undo window pass during the wait. That gave 1,000 rows on a3fa09d8, and **900 in three runs of three on 4e350cff**.

Since 05d4d6f8 [the last word on a delete counts](bugs/undo-between-two-restores.md), and a window that passes is such a word. The first restore warns of it, and the second lists the delete that it repeats.
So the port was changed after the run, to name the delete with `--undo`, and it then gives 1,000 rows. That asks more of the operator than the original did. If the window has not passed, all rows return with no flag.

## Those that passed when they ran again

The second runs were not alone. Four ran at once, at loads of 70 to 120. The last case of the table ran beside the end of the first run.

| Case | First | Second |
|---|---|---|
| `long-field-names-kill-each-leader`, `many-fields-of-one-series-kill-each-leader`, `rollup-output-kills-each-small-leader` | No rollup in time, and no writer died | Passed |
| `window-that-missed-its-turn-waits-for-the-backlog` | Over 60 s | 9.1 s, of 10 allowed. It has [a known issue](bugs/missed-window-waits-for-the-backlog.md). |
| `writer-that-was-often-cut-off-keeps-no-log` | The follower was not ready | Ready |
| `equal-queries-at-once-kill-a-reader` | 26 queries unanswered | None |
| `last-tables-are-never-merged` | 10 of 300 tables unmerged | None |
| `one-agent-cannot-keep-up` | 3,469 lines a second, of 5,000 | 6,867 |
| `bill-of-an-idle-cluster` | $14 a month, of 13 allowed | $12 |
| `large-changes-fill-a-link` | A gap of 10.4 s, of 10 allowed | **15.1 s.** See below. |
| `adopt-straight-after-a-drop-adopts-nothing`, `compactor-returns-to-a-crowded-hour`, `large-expiry-stops-every-reader`, `more-changes-than-a-link-carries`, `one-wrong-date-stops-the-trimming-for-good`, `paged-reader-takes-all-tombstones-in-one-message`, `restart-in-an-outage-leaves-a-gap-in-the-archive` | The set-up failed | Passed |
| `influxql-beside-influxdb` | The copy of the cases lacked its file of queries | 40 of 40 answers match |
| `watch-omits-what-an-added-file-hides` | Stopped at 900 s | Passed in 271 s |

`large-changes-fill-a-link` then passed four times, the first with no other case beside it, with gaps of 7.3 to 8.3 s. Release b27aac5c had 7.2 to 8.3 s beside the last three.
Its link is a proxy in the case's own process. Where it failed, that process sent only 396 and 492 changes, against about 620 where it passed, so the link was probably starved too.

## The ports

Each port was also run with an error planted in the script, such as a skipped undo or a deleted object, and each then failed. That shows that its verdict can fail. No bug was planted in the product.

| Cases | What had changed | The port |
|---|---|---|
| `duckdb-after-a-restore`, `duckdb-after-a-stray-float-is-deleted`, `points-sql-mixes-names-by-case` | `docs/points.sql` is gone. | DuckDB reads an export. |
| `booleans-become-numbers-after-an-upgrade`, `finish-strands-the-points-that-await-take-back`, `restore-at-level-4-gives-up-confirmed-points` | Level 4 no longer rolls. | The first two convert. In the third the old release runs until the disks are lost. |
| `finish-through-a-reader-does-not-wait-for-the-archive` | The same | It rolls from level 6, and the archive is then denied. |
| `undone-delete-keeps-the-last-correction`, `undo-on-the-way-forward-is-called-too-late` | `restore --undo` leaves out only a later delete. | It restores, and runs `keelson undo`. |
| `first-undo-shortens-the-deadline-of-a-second`, `undo-in-an-outage-of-the-bucket-is-lost`, `going-forward-after-a-backup-loses-undone-rows` | The undo window sets the deadline, and a delete first hides its rows. | It sets a short window, and waits for no rewrite. |
| `paged-reader-omits-a-table-that-an-undo-brought-back` | A dropped table's files stay. | It waits until the rows are hidden. |
| `undo-through-a-reader-waits-for-a-frozen-leader` | An undo is no longer a job. | The leader freezes just before it. |
| `undo-leaves-a-table-and-its-rollup-apart` | The delete from the rollup is refused. | It then names the raw table, and wants the exact count. |
| `undo-of-a-drop-keeps-a-second-adoption` | Nothing is adopted while the drop can be undone. | It accepts that refusal, and erases with `erase`. |
| `second-restore-forgets-a-named-delete` | Expired files stay for the undo window. | It sets no window. |
| `move-changes-the-etags-of-adopted-files` | The move by hand is gone. | It restores the copy, and starts on empty directories. |
| `token-in-use-expires` | A write with an expired token gets 503. | It expects that. |
| `reader-with-an-address-that-is-not-utf8` | A handshake must name its bucket. | It does, and its level too. |
| `reopen-hides-a-cleared-rollups-points` | The manual now says that a reopen gives those points up. | It wants exactly those gone. |
| `restore-calls-a-window-whole-without-its-forecast` | Nothing. It waited 90 s for a window that may be due after 101 s. | It waits 120 s. |
| `full-bucket-frees-nothing-under-a-stated-quota` | `--bucket-quota` is new. | The store counts bytes, and is filled until writes are refused. |

## An earlier run

The ports came from a run of the 391 original cases on a3fa09d8, six at once on three cores. 346 passed, 22 needed a port, and three were the known issues.
Five could not build their program, and 15 missed a limit on time or cost, or failed in their set-up. All 20 have since passed on 4e350cff.

## A second reading of the ports

A model that wrote none of them read each beside its original, and ran none. It found 13 as strict, one stricter, and these looser.

| Port | How |
|---|---|
| `going-forward…` | It adds `--undo`. The original's restore, with no flag, is 100 rows short. |
| `reopen-hides…` | It demands the answer that the original rejected. The manual agrees with the port. |
| `full-bucket…` | It needs `--bucket-quota`, and the original still fails. |
| `undo-through-a-reader…` | The leader freezes before the undo, and never during it. |
| `paged-reader…` | No checkpoint is made during the undo. |
| `second-restore…` | It has only an undo window of zero. |
| `undo-of-a-drop…` | It also accepts a refusal, so it may never adopt again. |
| `points-sql…` | It passes if the field is missing, as the original did on any error. It adds an exact check of the name. |
| `restore-calls…` | Its set-up waits 120 s for 90. The verdict is the same. |
