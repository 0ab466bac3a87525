**Cause.** Below level 4 the leader refused a copy if any delete had come since it was made, of whatever table. Take-back gives up on an object after eight tries.

**Fix.** The leader keeps the table and the range of its last 1,024 deletes and drops. It refuses a copy only for one that overlaps it, that is of a rollup of its table, or that it has forgotten.
Its state may not yet show that a table has become such a rollup, so the order that sets one counts like a drop, and so does all that is unapplied.

**Weighed.** One index for each table would still have failed beside deletes of other times, and has no bound.

**What is left.** Deletes of the object's own table and time still outrun the copy, at any level. Each may take rows of it, and only reading it tells. The command fails aloud, and can be repeated.

**Cost.** The leader decodes each such commit once more.

**Test.** `TestAChangeAsOfAnIndexFollowsADeleteOfAnotherTable`, `TestAChangeYieldsOnlyToLaterOrdersThatMayTakeItsRows`, `TestBelowLevel4TakeBackEndsBesideDeletesOfAnotherTable`, `TestBelowLevel4TakeBackEndsBesideDeletesOfAnotherTime`.
`TestTakeBackEndsBesideDeletesOfTheSameTableAndTime` is expected to fail.
