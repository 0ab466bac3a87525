# An adoption after a move undoes a correction

**Who found it.** A tester of the standby.

**How it showed.** After a move, a sync job filled the folder in the new bucket, and the regular adoption took a file again. A point that had been corrected to 1001 was 1 again, and 951 expired rows were back.

**The cause.** A standby has no original at its key. The leader took that for the owner's deletion, and forgot the original.

**The fix.** From level 8 the state records the move. An original that was adopted before it is remembered for good once its key is found empty.
The first idea was to have the promotion do that for all kept originals. It would have missed those that are still live then, and would have called a delete erased whose original a sync job had already put back.

A tester showed the same below level 8, which has no place for a move. There the promotion does it at once, in the old records: see `garbage/level7_move.go`.

**The cost.** Such a key takes no other file, even after its owner has deleted the original.

**The tests.** `TestAnOriginalThatAMoveHasLeftBehindIsRememberedForGood`.
