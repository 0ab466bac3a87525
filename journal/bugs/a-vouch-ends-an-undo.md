# A vouch ends an undo

**Who found it.** A tester of orders.

**How it showed.** A restore repeated the drop of a rollup, with a new window. The operator ran the `vouch` that it had printed, and the undo was refused for good: none of 100 points.

**The cause.** A vouch counted as a later order that builds on the drop, and no vouch can be undone.

**The fix.** From level 8 a vouch is no obstacle. The undo puts back the doubt from before it, which only claims less.

**The test.** `TestTheVouchAfterARestoreEndsNoUndo`.
