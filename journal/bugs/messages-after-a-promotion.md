# Two messages after a promotion misled

**Found** by a tester (a model), in [two](../testers/standby.md) [tests](../testers/standby-2.md) of the standby.

**How it showed.** The old writers refused changes since "a restore has ended this cluster". The loser of two promotions was advised to add `--lose-the-rest`.

**Cause.** Only the writers' readiness knew of a move, and the loser's error passed for one of copying.

**Fix.** Each refusal names the new place. A promotion that fails reads the standby's claim, and says so if that has been promoted.

**Cost.** None.

**Test.** `TestTheLoserOfTwoPromotionsIsToldOnlyThat` and `TestAMoveUnderLoadLosesNoConfirmedPoint`.
