# `audit --mend` left out an original that a backup holds

**Found** by a tester (a model): `mend-leaves-out-an-original-that-a-backup-holds`.

**How it showed.** It put back 0 objects, though the standby had the original.

**Cause.** The audit named the original's own key, and a standby stores it under the file's id.

**Fix.** The audit also gives the key and the size that the file had.

**Cost.** One more field in its answer.

**Test.** `TestMendAsksForAHeldOriginalByItsFilesKey`.
