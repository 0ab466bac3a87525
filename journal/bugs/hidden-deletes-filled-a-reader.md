# Hidden deletes could take a small reader past its memory

**Found** by a developer (a model), from the measured 2 KB that each takes.

**How it showed.** By that measure 100,000 deletes in one undo window take 220 MB on every node. It was not seen to kill one.

**Cause.** Only a full writer refused more of them, and readers may be smaller.

**Fix.** Readers and compactors report that they are full, by the writers' own test. From 8,192 hidden deletes on, one such node has the leader refuse more, by name. Below that count they are not what fills it.

**Cost.** A reader that is full for another reason then stops such deletes too, until it has more memory or `--erase` is given. One that starts later with less memory must still hold all that are hidden.

**Test.** `TestAFullReaderStopsHiddenDeletesOnceTheyAreMany`.
