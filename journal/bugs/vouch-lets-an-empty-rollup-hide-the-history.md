# A vouch let an empty rollup hide the history

**Found** by a tester (a model): `vouch-lets-an-empty-rollup-hide-the-history`.

**How it showed.** Days were added after the raw points had expired. After a vouch, totals were empty, though the hours held 576 points.

**Cause.** A vouch calls every rollup whole, and the widest was preferred.

**Fix.** The planner does not believe a rollup that is empty where raw points have gone and another has rows. A rollup's first frozen window may be partial, so it yields to a finer one that is whole there. This needs no level.

**Cost.** With rollups side by side, one window of each range is read from the finer one.

**Tests.** `TestAVouchLetsNoLaterRollupHideAnEarlierOne`.
