# A scope was told of another farm's delete

**Found** by a tester (a model): one farm's sum became a refusal that named the hour of another's delete, while the raw rows were veiled and the rollup paused.

**Cause.** A window that is due is refused, and the state does not record which series made it so.

**Fix.** For a caller with a scope, the node compares that caller's series in the window with the veiled rows that it will be made from. Only a window that differs is refused or named. That covers late points and undos too, which record no tags.

**Cost.** Such a query reads the raw rows of the due windows.

**Test.** `TestAScopeIsRefusedOnlyForTheOutdatedWindowsOfItsOwnSeries`.
