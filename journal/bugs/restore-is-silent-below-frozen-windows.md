# A restore did not name the raw rows that were back below frozen windows

**Found** by a tester (a model), on real processes. Release 13e2537 has it too.

**How it showed.** After a backup, raw rows expired and one series was deleted from their rollup. A restore from the backup took it from the rollup again. The raw table had all 90 points, as documented, but the output read as if they were gone.

**Cause.** The restore named such rows only for a delete that stands, and not where the restored rollup had made its windows.

**Fix.** The report marks such a delete as `sealed` if a table below shows rows in its windows, and the command prints the same notice for it. It goes by the files' times, so it may name a table that has only other series there.

**Tests.** `TestARestoreReportsTheRawRowsBelowFrozenWindowsOnlyIfTheyAreBack` and `TestARestoreNamesTheRawRowsBelowFrozenWindows`. No tester has tried the fix.
