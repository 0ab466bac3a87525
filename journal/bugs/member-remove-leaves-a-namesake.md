# `member remove` left a writer of that name

**Found** at e50b777 by a tester (a model): `member-remove-leaves-a-namesake`.

**How it showed.** The command said "Removed writer-3", and seconds later writer-3 voted.

**Cause.** A writer that has lost its disk is a member twice while it catches up. Only the voter was removed, and the other was then promoted.

**Fix.** `Node.Remove` removes every member of the name, which mends `member replace` too. The voter goes first, so that a refusal changes nothing.

**Cost.** None.

**Test.** `TestARemovalByNameTakesTheWriterThatIsCatchingUpToo`.
