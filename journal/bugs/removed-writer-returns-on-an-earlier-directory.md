# A removed writer voted again when its earlier host came back

**Found** by a tester (a model): `removed-writer-returns-on-its-earlier-directory`. e50b777 has it too.

**How it showed.** writer-3 was replaced on another host, and later removed. Its first host returned, set its directory aside, and voted within a second. In a random run that turned a cluster of one writer into one of two.

**Cause.** A replaced id was told to start over for ever, also once its name had been removed.

**Fix.** It is told so only while a member has its name, and otherwise that it was removed. The roster's record is unchanged, so this holds at every level.

**Cost.** None.

**Test.** `TestARemovedWriterDoesNotReturnOnAnEarlierDirectory`.
