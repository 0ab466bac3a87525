# The copy of a raw table lacks points of the windows that a delete on its rollup kept

**Found** by a tester (a model), on real processes, in 2 runs of 2.

**How it shows.** Three hours of 60 points each are backed up, and expire from the raw table. A delete on the hourly rollup, from 00:30 to 02:30 with `--cut-windows keep`, takes only the middle hour. The rollup and its copy count 60, 0 and 60 points. The copy of the raw table has 30, 0 and 30. The missing points are within the range that was typed, the command names the delete, and the backup keeps them.

**Cause.** `lowerErasure` adjusts the range of a delete that widens, but not of one that keeps.

**Test.** `TestACopyOfARawTableKeepsTheWindowsThatADeleteFromItsRollupKept` is expected to fail.
