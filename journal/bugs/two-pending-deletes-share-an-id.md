# Erased points returned, since two pending deletes had one id

**Found** by a tester (a model). It came with the fix for [a repeated drop](repeated-drop-widens-too-much.md), and was in no release.

**How it showed.** A delete cut two hours, and the table was later dropped. After a restore the second hour counted 50 erased points, and the rollup above it did so for good.

**Cause.** The restore hid the series in each cut window under the delete's id, at one index. Files share their lists of pending deletes, which were compared by id. So the second hour's file was given the first hour's delete.

**Fix.** The lists are compared by span too. The third release's client cannot be changed, so each cut also gets an id of its own.

**Cost.** None.

**Tests.** `testdata/restore-repeats-a-drop-after-a-delete-that-cut-two-windows.txt` in `internal/lab/history`, and `TestFilesShareNoDeletesThatOnlyHaveTheSameID`.
