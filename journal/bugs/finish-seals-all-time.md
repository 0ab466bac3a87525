# After the finish, a write was refused for a window that had nothing to lose

**Found** by the model of points, at seed 7200887 of the histories that are raised from level 3, in about half of its runs.

**How it showed.** A table had been dropped at level 3, a rollup of it deleted from, and the cluster restored. After the finish, a late point was refused for a frozen window that held no row, far from that delete.

**Cause.** A restore may freeze a rollup's windows to repeat a delete on it, and level 3 does not record which. So the finish sealed every frozen window of a rollup that had ever been deleted from, and a drop at level 3 freezes all time.
A sealed window is closed while a raw file reaches over it, which took a merge: hence half of the runs.

**A wrong guess.** The files that the seed's restore loses have no part in it.

**Fix.** The finish seals only the windows that those deletes named. If orders have been forgotten it still cannot tell, and `policy reopen` opens the windows.

**Cost.** None.

**Test.** `testdata/raise-seals-only-where-a-rollup-was-deleted-from.txt` in `internal/lab/history`.
