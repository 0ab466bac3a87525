# The undo of `--forget` left windows without their details

**Found** by a tester (a model): `undo-of-forget-leaves-windows-without-their-integral`.

**How it showed.** The undo succeeded, and the integral of the windows since was refused for good.

**Cause.** Retention kept nothing for that undo, so those windows had frozen.

**Fix.** A window that lands while such an order can be undone is thinned, as one is that lacks deleted rows. The raise thins the open windows of a rollup with such an order.

**Cost.** The raw rows of those windows stay, hidden, until the order is final.

**Test.** `TestRetentionKeepsThePointsThatTheUndoOfAForgottenDetailNeeds`, `TestTheRaiseMendsTheOrdersThatAreUnderWay`.
