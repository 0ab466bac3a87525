# After the upgrade, InfluxQL refuses the time of points that were dropped

**Found** by a tester (a model), on real processes.

**How it shows.** At level 5 a rollup is cleared, and its raw table is dropped and loaded anew for other times. The rollup is set again, and one new point expires. After `upgrade finish`, a query of the raw table that includes the time of the dropped points is refused. It is answered if nothing has expired, or if all of this happens at level 6.

**Cause.** Level 6 records a drop's windows as surplus and as dropped, and a query of the raw table leaves out the dropped ones. For a rollup that was set again, `recallDrop` marks them only as surplus.

**Not tried.** The raise could mark as dropped the windows of files that are older than the drop. But a window that is wrongly so marked is left out with no warning, which is worse than a refusal, and there was no time to test that.

**Test.** `TestTheRaiseKnowsTheWindowsOfADropThoughTheRollupWasSetAgain` is expected to fail. It checks the record, and runs no query.
