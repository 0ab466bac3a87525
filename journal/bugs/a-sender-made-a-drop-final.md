# One sender could make a drop final

**Found** by a tester (a model): `one-misdated-point-makes-a-drop-final` and `stray-sender-makes-a-drop-final`. The fixer found frozen windows and the names of rollups by reading.

**How it showed.** One point from 1970, or from another bucket, and the undo was refused for good. In the second case `history` went on giving a deadline.

**Cause.** A dropped table took every point, and one that it would have refused was an obstacle.

**Fix.** Until the drop is final, the table refuses what it refused before, and names the command that ends that. `history` asks the check of origins too.

**Cost.** To load older points, or another bucket, straight after a drop takes `--erase`.

**A wrong guess.** The door first judged a span by its end, as the log judges a file. The random histories showed at once that a good point was then refused with its flush.

**Test.** `TestNoSenderMakesADropFinal`, `TestTheDoorOfADroppedTableNamesTheDrop`.
