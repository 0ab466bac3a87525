# One kept window refused the latest value, and other series

**Found** by a tester (a model): `one-kept-window-refuses-other-turbines-and-the-latest-value`.

**How it showed.** After `--cut-windows keep` for one turbine, `last` of the fleet was refused, and so was the graph of another turbine.

**Cause.** A lone `last` was planned over all of its range. The state recorded which windows are kept, and not for which tags.

**Fix.** Windows are set aside for a `last` if each of their groups has a later value. Each rollup also records the tags of up to 32 kept deletes, and a query reads those windows if it selects no such series in them. Past 32, or after any other cause of a surplus, all series count as affected.

**Cost.** One more read of the later time.

**Tests.** `TestAKeptWindowRefusesNoLaterValue`, `TestAKeptWindowRefusesNoOtherSeries`.
