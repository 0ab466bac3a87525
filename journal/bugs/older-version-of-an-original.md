# Erased rows returned from an older version of an original

**Found** at 13e2537 by a tester (a model): `erased-rows-return-from-an-older-version`.

**How it showed.** The operator deleted the version that was named. The delete became `erased`, and the next adoption took the version beneath it.

**Cause.** The leader asked only for the adopted version.

**Fix.** An original is gone once its key is empty, or holds a version that a later adoption answers for. `job deletes` names each uncovered version in turn, and never a later upload with other bytes. From level 6 a handed-over version is watched in the same way after its deletion. Other bytes at the key of a kept original whose rows live on are refused.

**Cost.** One more request for each original that is gone. A delete of handed-over versions is `erased` up to a minute later.

**Test.** `TestAKeptOriginalIsGoneOnlyOnceItsKeyIsEmpty`, `TestAHandedOverVersionIsWatchedAfterItsDeletion`, `TestAKeyWhoseRowsLiveOnIsNotAdoptedAgain`.
