# Taking back misjudged which windows could be made again

**Found** by a tester (a model): `take-back-skips-a-reloaded-frozen-window`, `take-back-skips-a-rewritten-frozen-window`, `take-back-prefers-stale-raw-rows` and `take-back-freezes-a-tier-that-could-be-remade`.

**How it showed.** A window was frozen in the backup, and was then loaded again, or rewritten so that the backup's object went. `take-back` neither added nor named the only copy, and the rollup was called whole.
A window with a few of its raw rows back was left, and counted 3 of 18. A rollup of a rollup was frozen though its source was all back, and so refused a delete.

**Cause.** Three guesses stood in for what the newest checkpoint says: that a frozen window never changes, that one live raw file means all are back, and that a window is final once the raw table has expired, however many tiers lie between.

**Fix.** The first guess is deleted. The report notes which windows the checkpoint had frozen, and those are taken back whatever raw rows there are. Tiers are taken from the lowest up.
An upper window that was not frozen is left to be made again if every file below it is back, and is otherwise taken back or named as before.

**Weighed.** Keeping the first guess where the raw table has had no expiry since the backup. Each expiry reaches back to the beginning, so under a steady retention that is never so.
Counting raw rows as all back within the grace. A backup is seldom that young.

**Cost.** A frozen window that was only merged or rewritten since the backup is copied too, and is not called whole until `policy vouch`. Below level 4 it is named.
A window that was made and expired since the backup is frozen again even if all its raw rows are back, as it was before the restore. `policy reopen` thaws it.

**Test.** `TestAFrozenWindowThatWasLoadedAgainIsTakenBack`, `TestAFrozenWindowIsTakenBackThoughSomeOfItsRawRowsAreBack`, `TestARollupOfARollupIsTakenBackOnlyIfItsSourceIsNot`.
