# Test of the fixes to standbys, promotions, restores and revocations

The tester is a model. It tested 0bef40df beside release ad291e16, on real processes, with the default undo window.

## What ran

- **A random operator** with its own checker, on one writer: 23 walks and about 3,000 steps. Steps were writes, adoptions, deletes, drops, undos, erasures, backups, copies, going back and forward, planned and lossy promotions, and the finish. Nearly half began on the release.
- **14 promotions under load** on three writers, 13 of them killed at a chosen write. In five the old cluster was then restored, which wedged the standby twice.
- **A restore to before the finish,** across later undos, deletes and a copy. The release then served, mirrored and restored that state.
- **Revocations** through a roll, a restore to level 7, a damaged record, a take-back, a drill, and a reader that waited on the standby.

## Finds

Each has a script with a control, and repeated.

| Find | Class | Origin |
|---|---|---|
| `first-pass-after-a-move-deletes-a-held-backups-originals` | Loss: 0 of 100 rows | aaa6b572 |
| `copy-brings-back-rows-erased-under-a-hidden-drop` | Erased rows return | aaa6b572 |
| `printed-vouch-of-a-promotion-covers-an-older-loss` | Whole with 20 of 30 points | 9a67a685 |
| `standby-stops-plain-commits-in-an-outage` | Deliberate, but P4 still promises them | 4a36d43f |
| `standby-lacks-the-originals-of-a-backup-that-a-restore-kept` | Loss: 0 of 100 rows | Old |
| `move-before-the-finish-keeps-an-erased-original`, and its twin for adoption | False `erased`; a correction is undone | Old |
| `drills-backup-passes-after-a-restart` | Erased rows return | Old |
| `broken-off-promotion-and-a-restore-wedge-the-standby` | Service; false "has been promoted" | Not shown |

## What held

No walk had a wrong count. Four stopped at missing originals of a held backup, which led to the two losses.
No promotion lost a point, and none lost a commit on the new build. On the release's nodes, each of four moves lost 2 or 3 plain commits, though the manual now says that a move loses none.
Undos of deletes, drops and reopens outlived restores, also across tiers. No revoked token got in.

## Changed tests

I read the changes, and did not run the Go tests.

- `internal/lab/history` is as strict as before. It follows the new rule, demands the rows of an undone delete at once, and has a new plant in place of the obsolete one.
- It has no standby, promotion or drill, though issue 79 asks for them.
- The simulator's check of a lossless promotion, the seeded restores and the test of a copy's wholeness are stricter.
- One thing is less covered. `TestARestoreSaysWhatBecomesOfAnOrderWhoseUndoItGivesUp` and a check of a caveat are gone. No test now looks for the text "was later undone" or "IT CANNOT BE UNDONE THERE", which the restore still has.

## Leads

- The release's mirror exits at `upgrade finish`. The page on upgrades does not say to upgrade mirrors first, and the changelog lists none of these changes.
- A sole, idle writer recorded no revocation in the bucket for 6 s. It seems to read its file only on a request.
- Below level 8 no revocation is recorded, and `credentials.md` does not say so.
- Not tried: two standbys, a narrow link, going forward after a move, and the refusal for a survivor.
