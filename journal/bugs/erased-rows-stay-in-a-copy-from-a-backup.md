# Erased rows stay in a copy from a backup

**Who found it.** A tester of erasures.

**How it showed.** A table was copied out of a backup, and a customer was later erased from the old table. The record said that no object in the bucket holds the rows, while the copy answered with all 100.

**The cause.** Nothing recorded where a copy came from.

**The fix.** From level 8 the state records the sources of each copy before its first file is saved. The account of a delete names each copy that may have its rows, and claims only the tables that it has reached.
The delete does not spread to the copy, which is another table with other rights, and is often made to keep what the old one is to lose.

**The cost.** One more entry for each copy. Copies from below level 8 are not known.

**The tests.** `TestADeleteNamesTheCopiesThatMayHaveItsRows`.
