# A read with `minIndex` never left a node that was cut off

**Found** at e50b777 by a tester (a model): `min-index-on-a-cut-off-reader`.

**How it showed.** Every such read of the Go client waited out its whole deadline, though the client's second node had the index.

**Cause.** A node waits for the index until the caller's deadline, so no time was left for another.

**Fix.** After half a second the client asks the node how far it is. If it lacks the index, the client asks the others to say when they have it, and moves to the first that does.
A share of the deadline would have cut long queries short. A node that refused early would have broken the promise that it waits, in every election.

A tester (a model) then found that a node with no catalog still held the read: it refuses that question, and the client took a refusal as a reason to stay. Only a node that shows the index now keeps it.

**Cost.** One small request to each node, for a read that has waited half a second.

**Test.** `TestAReadLeavesANodeThatLacksItsIndex`.
