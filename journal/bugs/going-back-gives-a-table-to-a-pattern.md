# Going back gives an exempt table to a pattern

**Who found it.** A tester of the standby as a lead, and then a tester of orders.

**How it showed.** A table began after a backup, with ten years in place of its pattern's short retention. After going back it began again under the pattern, and lost the points that were confirmed since.

**The cause.** Only the source's own retentions were eased.

**The fix.** Each later table or pattern that kept more than the source's pattern would give it gets its retention, and the report lists it.

**The test.** `TestGoingBackGivesNoLaterTableToAPatternThatKeepsLess`.
