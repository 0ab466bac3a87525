# The fields of one series ran each leader out of memory

**Found** by a tester (a model): in `many-fields-of-one-series-kill-each-leader`, 11 MB of saved points killed two of three writers, and the window stayed due.

**Cause.** A rollup that outgrew its memory was halved by series only, and with one series it was let through. Each field takes about 3 KiB. A share also paid for every
field of the other shares, so 300,000 fields over 990 series never fitted either, and were halved 16 times. The list of all possible columns had no bound.

**Fix.** A share is halved by field when fields are what fills it, and the size is checked after each column. A share keeps nothing for a field that it has no cell of.
A series may then be several rows of a packed file, each with some of its fields, which every reader of packed files already sums. A schema is packed as soon as it is too wide, and so stops growing.

**Not chosen.** A limit at the door would not help what is already saved.

**Cost.** Each share reads the inputs again.

**Test.** `TestTheFieldsOfOneSeriesAreRolledUpInShares`.
