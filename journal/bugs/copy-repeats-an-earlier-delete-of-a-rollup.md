# A copy repeated a delete from before its backup

**Found** by a tester (a model).

**How it showed.** After going back, `backups copy` of a newer backup gave 60 of its 120 rows.

**Cause.** The restore had repeated a rollup's delete on the raw table, under a new index. The copy knew the backup's earlier deletes only on the table and those below it, and so took that one for new.

**Fix.** It also knows those on the rollups of the same raw table, and on tables with no files, which may be dropped rollups.

**Cost.** The request names more ids.

**Test.** `TestACopyRepeatsNoEarlierDeleteThatARestoreTookBelowItsRollup`.
