# A promotion doubts too little

**Who found it.** Testers of the standby.

**How it showed.** After `--lose-the-rest`, a minute of an hour ago was called whole with 50 of its 51 points. A table that had begun in the lost time was called whole with 1 of 101. A restored copy had both gaps.

**The cause.** Only the time between the last entry and the promotion was doubted, and only in the tables that the state knew.

**The fix.** A copy that may lack the end of the log doubts each table from its retention's cutoff to the present, since a late point can be for any such time. It also sets the time before which no table's first rollup is whole. A later restore that goes back past it does so again.
To doubt all time would have been simpler, but would leave years of frozen windows, which no write could reach, without a label until a vouch.

A tester then found that the wider vouch also ended an older doubt within its range. The printed ranges now leave those out (`TestTheVouchOfAPromotionEndsNoOlderDoubt`).

**The cost.** More windows wait for a vouch. A lost point that was dated after the promotion still leaves no mark.

**The tests.** `TestAPromotionThatLosesTheRestDoubtsEveryWindowThatTookWrites`, `TestATableThatMayHaveBegunInTheLostTimeIsNotWholeUntilAVouch` and `TestARestoredCopyIsNotWholeWhereTheOriginalTookWrites`.
