# An old mean was answered before the finish, and an old delete's points after it

**Found** by a reader of the manual (a model), which described both and only advised a finish or a repeat.

**Cause.** The doubt of windows that took a string for zero was set only by the raise to level 7. And a delete from below that level which named a rollup had spared those beside it, which InfluxQL then read for the raw table.

**Fix.** Until that raise, every window that is old enough is in doubt. The raise to level 8 marks the frozen windows that such a delete spared as surplus, of its series where its tags are still known.

**Cost.** An unfinished cluster cannot vouch for such a mean. A spared rollup is not whole there until a vouch.

**What is left.** A wrong footer hides rows until the finish, since only a read of the whole file shows it, and level 6 has no place for the finding. A table that two copies doubled stays so, since nothing tells a doubled window from a busy one. `TestAWrongFooterHidesNoRowBeforeTheFinish` and `TestTheFinishFindsATableThatTwoCopiesDoubled` are expected to fail.

**Test.** `TestAnOldMeanIsRefusedUntilTheVouchThatTheFinishPrints` and `TestTheRaiseToEightDoubtsTheWindowsThatAnOldDeleteSpared`.
