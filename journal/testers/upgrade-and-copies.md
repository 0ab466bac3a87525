# A test of the upgrade and the operator's tools

The tester is a model. It ran 8fd7eef8 beside releases ad291e16 and b27aac5c as real processes, nearly always with the default undo window.

## What ran

- **26 random walks,** with over 24,000 steps on tiered tables. Answers were compared before and after rolls, the finish, restores, the way back, moves, copies and repeated adoptions, and with a simple model. No fault was planted to prove that checker.
- **A loaded upgrade** of 1.44 million points and 400 patterned tables, with a hidden delete and a standby: forth, back, forth, finish, a killed leader and an undo.
- **Two runs of mixed builds** under kills, pauses, wiped disks and changes of members, then the finish and a move under load.
- **Three clusters for 37 minutes** with the default grace, erasing across the upgrade and moves.

## Finds

Each has a script, and a control that passes. None needs a fault, though the third needs a slow upload on the release.

| Script | Class | What happens |
|---|---|---|
| `copy-brings-back-rows-erased-after-a-drop` | Wrong; a regression | A copy has 100 of 100 erased rows, while the record says that no object holds them. |
| `printed-vouch-of-a-restore-covers-an-older-loss` | Wrong | An hour is whole with 20 of 30 points, or InfluxQL counts erased points. Only promotions were fixed. |
| `finish-passes-over-wrong-top-windows` | Wrong | A tier that is in doubt, cleared or dropped at the finish is never mended. It is later whole with 32,000 of 32,001. |
| `copy-of-a-rollup-lacks-the-rows-of-an-undone-delete` | Wrong | The copy counts 120 of 180 points, or none after the finish. |
| `erasure-does-not-name-a-copy-that-is-rolled-up` | Wrong | "No object in the bucket holds its rows", while the copy's rollup answers with them. |
| `undo-after-the-finish-misses-a-patterns-table` | Loss; narrow | The undo succeeds, and a table from before the finish loses 100 of 100 rows. |
| `finish-spoils-a-cleared-top-tier` | Promise | The tier stops being whole, and InfluxQL refuses its history. |
| `way-back-leaves-the-standby-stuck` | Promise | The release's mirror sticks on the standby's checkpoint of level 8. |
| `printed-undo-of-a-large-file-leaves-changes-out` | Promise | The printed undo has only the last 10,000 changes, and takes minutes to print. |

## What held

- The runs with faults lost and doubled none of 2,159 confirmed points. Mixed builds kept one state, and replayed each other's archives.
- The loaded upgrade gave no wrong count, only the known refusal behind a hidden tier.
- All six erasures were erased in 15 to 23 minutes, and no data object then showed their names.
- `audit --mend` put back originals before and after a move. Old nodes that woke after the finish exited.

## Leads

- A table that a final delete emptied at level 7 is taken by a pattern after the finish (seen once).
- A pattern's undo misses a table that is dropped, or has another retention, until a later undo (seen once).
- After a lossy promotion, one rollup's older doubt seems to keep the printed vouches from reaching sound rollups beside it.
- After a move and going back, a writer logs that it holds commits that never reached the archive (seen twice).
- The release's `promote` calls a sound standby of level 8 damaged.
- The API's text of `delete_late` has `\x60` around its remedy.
- Not tried: conversions, TLS, buckets with versions, paged readers, partitions and disk faults.
