# A retention from a pattern could not be undone

**Found** by a tester (a model): `short-retention-of-a-pattern-asks-nothing`.

**How it showed.** `6s` for `6d` on a pattern destroyed the points of new tables, and the undo that the command offered reached none of them.

**Cause.** Only an order opens an undo window, and nobody orders an inherited retention.

**Fix.** An inherited retention only hides rows for its table's first undo window, and names its pattern. The undo of the pattern's retention gives those tables the earlier one, if that is longer.

**Cost.** A new table destroys nothing in its first undo window. Such an undo looks once at every table.

**Not built.** To list the heirs in the record of the pattern's order would copy that list for each new table. A record for each entry that begins tables would let `--erase` on one of them end the window of all. Two fields of the policy need no list.

**A twin.** The next tester (a model) cleared an exempting pattern, so that a new table fell to a shorter one (`undo-of-a-cleared-exemption-loses-rows`). The undo now reaches each table that would have matched it.

**A gap.** That tester also showed that an outage uses up the table's time, which is destructive time, while the pattern's order can still be undone (`outage-ends-the-window-of-a-patterns-table`). The table now also keeps its rows until that order is final.

**Test.** `TestAnOutageLeavesAnHeirItsRowsWhileThePatternCanBeUndone`, `TestTheUndoOfAClearedPatternReachesTheTablesThatHaveFallenToAShorterOne`, `TestAnInheritedRetentionOnlyHidesRowsForAnUndoWindow`, `TestTheUndoOfAPatternsRetentionReachesItsHeirs`.
