# `history` named nobody for a transfer or a removal

**Found** by a tester (a model), against the changelog's word.

**Cause.** Those lines come from the roster, and consensus knows no caller.

**Fix.** From level 4, the node that takes the call saves the caller's name as an order that changes nothing, and `history` joins the two. A transfer's comes after it, and names the term.
A removal's comes first, since that node may be the one that goes.

**Cost.** One entry, and an early checkpoint, as for any order. The call waits up to 0.4 s for it and does not depend on it, since both cure a sick cluster. If it is not saved, the node's log has the name.

**Test.** `TestHistoryNamesWhoMovedTheLead`.
