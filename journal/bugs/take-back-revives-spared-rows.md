# A delete on a rollup came undone at the second restore

**Found** by a random operator on processes, which a tester (a model) wrote.

**How it showed.** Two windows had been deleted from a rollup. After a restore, and another of an older backup, `take-back` put one of them back into the rollup above, unnamed.

**Cause.** The first restore brought the raw rows back, and kept them out of the rollup by [freezing it](restore-revives-a-rollups-deleted-rows.md). A compactor then merged them. The older backup had nothing to freeze, and the merge
was newer than the delete, so it passed for rows that had been written since.

**Fix.** The report notes where a repeated delete has left raw rows, and later reports keep that. Every merge heeds the delete there, whatever its age.

**Cost.** Points that were written into those very windows later, and then merged, are left out too. A merge that may hold such points is named.

**Test.** `TestAMergeOfRowsThatARestoreLeftBelowADeleteHeedsIt`.
