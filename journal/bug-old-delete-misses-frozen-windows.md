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

Seed 7120757 found the same in a rollup that was cleared after such a delete, and before it had made the window again. Pausing, deleting and clearing also kept a rollup under those releases, so the finish keeps
those rows too. The model does not excuse that, so a long search may meet it again.

**Cost.** Level 4. The rows stay until the delete is repeated. A cluster that began below level 3, and has had over 10,000 orders, needs `policy vouch` for its oldest windows.

**Tests.** `TestTheFinishDoesNotVouchForWindowsThatAnOldDeleteMissed`, `TestTheFinishDoesNotVouchForWindowsThatAForgottenDeleteMayHaveMissed` and
`TestAFrozenWindowThatAnOldDeleteMissedIsNotWholeAndYieldsToTheNext`. `TestTheFinishCarriesAnOldDeleteIntoAFrozenWindow` and `TestTheFinishCarriesAnOldDeleteIntoARollupThatWasClearedJustAfterIt` want the rows gone, and are expected to fail. The model no longer excuses a whole
window that counts such a point.
