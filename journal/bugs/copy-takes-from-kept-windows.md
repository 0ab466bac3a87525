# The copy of a raw table lacks points of the windows that a delete on its rollup kept

**Found** by a tester (a model), on real processes, in 2 runs of 2.

**How it shows.** Three hours of 60 points each are backed up, and expire from the raw table. A delete on the hourly rollup, from 00:30 to 02:30 with `--cut-windows keep`, takes only the middle hour. The rollup and its copy count 60, 0 and 60 points. The copy of the raw table has 30, 0 and 30. The missing points are within the range that was typed, the command names the delete, and the backup keeps them.

**Cause.** `lowerErasure` adjusts the range of a delete that widens, but not of one that keeps.

**Tried.** Narrowing the range of every such delete to its whole windows takes two lines. The test passed, and the tester's script gave 60, 0 and 60 for all three tables. It was taken out again, since `keep` keeps a cut window only if the rollup shows rows there. In a probe, a delete within a window where the rollup had none recorded no kept window, and yet the copy repeated an empty range. So deleted points would return wherever the rollup's own rows had gone. Adoption uses the same function to keep erased rows out.

Narrowing only when the record says that a window was kept was not tried. It would still spare both cut windows when one was kept, [as the copy of a rollup does](copy-keeps-what-the-delete-did-not.md). An exact fix needs the delete to record which windows it kept.

**Test.** `TestACopyOfARawTableKeepsTheWindowsThatADeleteFromItsRollupKept` is expected to fail.

**Since.** A delete now [records what it took](../delete-records.md), and the raise to level 7 does so for older ones. Its span leaves out the kept windows, and the test passes.
