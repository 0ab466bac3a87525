# One kept window refused the latest value, and other series

**Found** by a tester (a model): `one-kept-window-refuses-other-turbines-and-the-latest-value`.

**How it showed.** After `--cut-windows keep` for one turbine, `last` of the fleet was refused, and so was the graph of another turbine.

**Cause.** A lone `last` was planned over all of its range. The state records which windows are kept, and not for which tags.

**Fix.** Windows are set aside for a `last` if each of their groups has a later value. **The other half is open,** and no fix was built. It needs the delete's tags in the state, with a bound on their size.

**Cost.** One more read of the later time.

**Tests.** `TestAKeptWindowRefusesNoLaterValue`. `TestAKeptWindowRefusesNoOtherSeries` is expected to fail.
