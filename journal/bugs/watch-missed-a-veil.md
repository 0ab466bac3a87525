# A watch showed rows that a new retention hid

**Found** by a tester (a model): `watch-shows-rows-that-a-new-retention-hides`.

**How it showed.** A late file reached into time that was already hidden. A listing hid 11 of its 21 days, and the watch's event none.

**Cause.** An event said what an added file hides only if that was made as of an earlier index. But a veil is over every file.

**Fix.** It does so for a file under a veil too. That is no part of the state, and so holds at every level.

**Cost.** None.

**Test.** `TestAWatchIsToldOfTheVeilOverANewFile`.
