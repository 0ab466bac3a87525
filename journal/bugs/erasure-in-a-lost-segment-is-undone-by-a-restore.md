# An erasure in a lost segment was undone by a restore

**Found** by a tester (a model): `erasure-in-a-lost-segment-is-undone-by-a-restore`.

**How it showed.** After 10,000 more orders, a backup brought 100 erased rows back with no word.

**Cause.** The trim passed over a segment that it could not read, and the restore did not notice a missing one.

**Fix.** The trim copies those orders from the leader's state, and keeps a damaged segment if it cannot. A restore compares the orders that it has found with the counts in the two states, and names a gap. It takes a delete whose order is lost from the state's record of erasures, which is ten times as long.

**Cost.** One more request in each trim.

**Test.** `TestAnOrderWhoseOnlyRecordIsLostIsRecalledOrNamedAsAGap`, `TestTheOrdersOfASegmentThatCannotBeReadAreRecalled` and `TestADamagedSegmentStaysIfItsOrdersAreForgotten`.

A marker for each gap was ruled out. A lost segment at the front of the chain looks like a trimmed one, and a marker says nothing of a lost copy.
