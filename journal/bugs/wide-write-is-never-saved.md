# The widest write got a late 503 at every attempt

**Found** by a tester (a model), who once saw a 503 after 27 s, where the limit is 15.

**How it showed.** 1,000 tables of 999 fields, with points in three windows, got 503 after 17 s on four cores, and after 31 s on one.

**Cause.** Each column of each file takes about 5 µs to encode, and that write made 3,000 files. Encoding also ran to its end, whatever the deadline.

**Fix.** A flush has wider windows if its files would have over 2^20 columns in all. Encoding stops at the first file past the deadline. The write is now saved in 8 s.

**Cost.** A late point in such a write shares its file with fresh ones, so the windows between them are rolled up again. A writer with one busy core still cannot save a million columns in 15 s.

**Test.** `TestAWideFlushHasFewerFilesAndEndsAtItsDeadline`.
