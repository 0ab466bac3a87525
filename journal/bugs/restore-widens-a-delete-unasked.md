# A restore widens a delete unasked

**The bug.** A delete cut a window, the rollup made it again, and the raw table was later dropped. A restore to before the delete repeated both orders at once, so the window could not be made again.
The deleted series went from all of it, with points that nobody had deleted. The restore said so only after it had ended the old cluster, and `--dry-run` said nothing. [A test of deletes](../testers/deletes.md) found it.

**The options.**

- To keep the window would bring erased points back.
- To put the drop off until the window is made would be exact. It needs a drop that waits in the state, which is a new rule and a new format. It was not built.
- To take the window from the old cluster's last state would merge two histories, since that window may count later writes.
- To refuse changes nothing. The operator can then leave the drop out with `--undo` and repeat it later, which is exact, or accept the loss with `--cut-windows widen`.

**The fix** is the last. What a repeat does depends on those before it, so the plan tries them all on a copy of the state. That costs one snapshot in memory, and only if there is a rollup and a delete to repeat. It was not measured on a large catalog.
The histories of the model check that a restore is refused exactly when it would widen.

**A first count was lost in the same way.** A repeated drop also kept a rollup from counting the points that it had yet to count for the first time, and one that was set only after the source had none of them. The restore now refuses that too.
It does so only if the old cluster's last state has rows of that rollup there, so a drop that lost those points the first time is repeated as it was.

**One refusal was needless.** A rollup that was cleared in the source, and set again before the delete, has all its raw rows. To widen there would have lost no raw point, but would have left a short window for retention to make final.
The restore now sets that rollup again, as it already clears one before a drop: both are orders that the old cluster needed before it took the delete.
