# The upgrade missed a drop whose rollup's file had been rewritten

**Found** by a tester (a model), whose checker saw it in an upgrade under load.

**How it showed.** At level 5 a table was dropped, loaded anew and rolled up into its old rollup. Some rows expired, and a delete rewrote the rollup's old file. After `upgrade finish`, InfluxQL on the raw table still counted 50 dropped points.

**Cause.** The raise to level 6 told the windows from before the drop by the index of their files. A rewrite or a merge gives a file a later one.

**Fix.** It also doubts the frozen windows of a later file, unless they are later than any dropped row, a remembered run has made them since the drop, or the orders show that the rollup was first set after it.

The same holds for the rollups above, which a tester (a model) found missed once the lower one's windows had expired. Their runs prove nothing, since those may have read old windows.
That refused the history of a chain that had been dropped whole and begun afresh, as the tester showed. A rollup's own drop now clears it of doubt (`TestTheRaiseDoubtsNoRollupThatWasDroppedWithItsTable`).

**Cost.** Windows that were loaded again for times before the drop are doubted too, once their runs are forgotten, and in an upper rollup once the lower one has lost them. InfluxQL then refuses that time on the raw table until an operator vouches for it.

**Tests.** `TestTheRaiseRecallsADropThoughItsRollupsFileWasRewritten`, `TestTheRaiseRecallsADropWhosePointsRemainOnlyInTheUpperRollup` and `TestTheRaiseDoubtsNoRollupThatWasFirstSetAfterADrop`.
