# A late point was lost though both clearings were undone

**Found** by a tester (a model): `late-point-is-lost-though-both-clearings-are-undone`.

**How it showed.** The upper rollup counted 8 of 9 points for good.

**Cause.** Retention spared the lower rollup's dirty window, widened only to the windows of standing rollups. Its neighbours expired, and so froze the upper window.

**Fix.** It widens to the windows of a rollup whose clearing can be undone too.

**Cost.** A little more stays hidden until the clearing is final.

**Test.** `TestRetentionKeepsAllOfAWindowThatAClearedRollupMayMakeAgain`.
