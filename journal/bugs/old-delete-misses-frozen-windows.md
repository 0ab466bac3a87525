# A window that an old delete had missed was called whole

**Found** by the model of points, and excused there.

**How it showed.** Below level 3 a delete does not reach a frozen window. After the finish that window went on counting the rows, and `wholeUntil` passed it.

**Cause.** The raise knew only of the deletes that were still pending.

**Fix.** The raise to level 4 goes through the remembered orders, and stops vouching for the windows that may have been frozen when such a delete came, unless
it has been repeated. If orders have been forgotten, any of them may have been one, so it does the same for all that had frozen by the oldest that it knows.

**What failed.** The raise cannot repeat the delete itself. Those releases told their users that a frozen window goes on counting the rows, and named it in the
reply, so such deletes were used to free raw rows and keep their rollups. The state cannot tell these from the others, and removing the rows would lose data.

A second attempt was to repeat only deletes over frozen windows, where no raw rows were left to free, or only those with tags. Those releases promised that a frozen window never changes again, so
either would destroy, unasked and for good, what a user was told is kept. Nor could it reach a cut window, or a delete that is forgotten.

**Cost.** Level 4. The rows stay until the delete is repeated. A cluster that began below level 3, and has had over 10,000 orders, needs `policy vouch` for its oldest windows.

**Tests.** `TestTheFinishDoesNotVouchForWindowsThatAnOldDeleteMissed`, `TestTheFinishDoesNotVouchForWindowsThatAForgottenDeleteMayHaveMissed` and
`TestAFrozenWindowThatAnOldDeleteMissedIsNotWholeAndYieldsToTheNext`. `TestTheFinishCarriesAnOldDeleteIntoAFrozenWindow` wants the rows gone, and is expected to fail. The model no longer excuses a whole
window that counts such a point.

## A rollup that was cleared just after the delete

**Found** by the model of points, at seed 7120757.

**How it showed.** A rollup was cleared before it had made a deleted window again. Set again after the finish, it counted the deleted point for good.

**Cause.** The finish froze every window of a cleared rollup whose source was empty, for the sake of users who had cleared first and then freed the raw rows.

**Fix.** It leaves a window to be made again if a remembered delete of all series covered it while the rollup stood, and every file of it is older than that delete. All of its rows are then that delete's.

**What is left.** The rows stay while the rollup is cleared. After a delete by tag or a restore, an empty source does not show whose rows they are, so the window still freezes.

**Cost.** None.

**Test.** `TestTheFinishCarriesAnOldDeleteIntoARollupThatWasClearedJustAfterIt`, `TestTheFinishCarriesAnOldDeleteIntoNoRowThatMayHaveBeenKept`.
