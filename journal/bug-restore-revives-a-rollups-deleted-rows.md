# A delete on a rollup came undone after a restore

**Found** at e50b777 by a tester (a model): `restore-misses-a-delete-on-a-newer-rollup` and `take-back-revives-a-deleted-rollup`. The manual had admitted it for a window that was yet to be made.

**How it showed.** An erased turbine was back in a rollup for good, and its delete was listed as applied.

**Cause.** Such a delete is accepted only once the raw rows are gone. A restore, or taking back, brings those back, and the rollup is made from them. No refusal counted as success.

**Fix.** The report says which tables lie below the delete's. If the restored windows cannot be frozen, the series goes from the raw rows, by whole windows, and taking back leaves it out likewise. Those rows had gone anyway.
Another rollup of the same rows freezes first, and keeps them.

**Weighed.** Letting the delete wait in the rollup's record would spare that rollup. It needs a stored field, so it would help no backup of a released level, and no rollup that the backup lacks.

**A second fix.** Where that other rollup had yet to make any one window, it lost the series in all. Now each current window freezes, and from level 4 [taking back](bug-take-back-leaves-a-rollups-windows.md) restores the others.

**Cost.** Until then those lack the series. The restore names the rollup.

**Test.** `TestARestoreRepeatsADeleteFromARollupWhoseRawRowsAreBack`, whose last case had demanded that the delete be only named; `restore-repeats-a-delete-in-a-window-yet-to-be-made.txt`; `TestManyRestores`;
`TestARepeatedDeleteSparesAnotherRollupThatIsYetToBeMade`, `TestRollupsOutliveTheirRawRowsThroughARestore`. `TestARepeatedDeleteSparesAnotherRollupBeforeTakeBack` is expected to fail: it is the first form of that test, which runs no `take-back`.
