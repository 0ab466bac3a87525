# A listing gave a file the span of another pending delete

**Found** by a tester (a model), reading the code and then DuckDB's answers. It came with [standing deletes](../../internal/state/tables/level6_standing.go), and was in no release.

**How it showed.** After a restore, a delete on a rollup stood while 300 windows landed. Half of the listings gave some file the pending delete of another window, and `points.sql` showed rows of the erased turbine. Keelson's own queries were right.

**Cause.** Each landing hid its window under the order's id plus the number of pending deletes. That number falls as deletes retire, so ids came round again. `api.FilesOf` shared messages by id alone. A client's swap and a fold's trail go by the id too.

**Wrong guess.** [The first fix](two-pending-deletes-share-an-id.md) took that number for a counter, which it is only within one entry. It also mended one of the two places that share deletes between files.

**Fix.** The id is a hash of the order's id, the index, the windows and that number. Only a restore and level 4 make such ids. `FilesOf` goes by id, index and span.

**Cost.** None.

**Tests.** `TestAStandingDeleteHidesEachWindowUnderAnIDOfItsOwn` and `TestFilesShareNoMessageOfDeletesThatOnlyHaveTheSameID`.
