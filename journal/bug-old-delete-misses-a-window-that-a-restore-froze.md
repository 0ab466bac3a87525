# Below level 3, a repeated delete misses a window that the restore has frozen

**Found** by `TestManyRestores`, at seed 56,000,494. It is open.

**How it showed.** At level 1, a delete had emptied a rollup's window, and its raw objects had gone. After a restore from before the delete, the window counted the erased points again, and the delete was listed as applied.

**Cause.** The restore freezes a window whose raw files are missing, and then repeats the delete. Below level 3 that reaches no frozen window. Only a delete of a later level is ordered on the rollups too.

**Not fixed,** for lack of time. The restore could order it on the windows that it has frozen itself. It must spare those that had frozen in the lost history before the delete, which kept their rows.

**Test.** `TestBelowLevel3ARepeatedDeleteReachesAWindowThatTheRestoreFroze` is expected to fail.
