# Deleted points returned through a rollup

**Found** by a model that tested queries, and one that tested upgrades. After `--cut-windows keep`, the raw table showed the deleted spike at some steps. After a conversion, it showed a turbine that had been erased below level 3.

**Cause.** A window that had missed a delete was still read in place of the raw table. Nothing recorded that it counted too much.

**Fix.** At every level, no frozen window stands in where the raw table is whole, and no cleared rollup where nothing has expired. Level 6 records surplus windows, which are never read for the raw table. The raise finds the earlier ones in the remembered deletes and orders. See [the design](../stand-ins.md).

**Cost.** A table that outlives its own middle rollup is read from its raw points. A query that needs a surplus window is refused until the operator vouches.

**Test.** `TestAKeptWindowShowsNoDeletedPoint`, `TestAKeptWindowIsSurplusUntilItIsVouchedFor` and `TestAWindowThatADeleteBelowLevel3MissedIsSurplus`.
