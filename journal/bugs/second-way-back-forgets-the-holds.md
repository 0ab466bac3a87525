# A restore before the finish ended the noted holds in silence

**Found** at 2c14bc2 by a tester (a model): `second-way-back-forgets-the-holds`.

**How it showed.** A backup from level 2 was restored twice. The second report named no hold, the finish placed none, and an object of two backups was deleted with 7 days to run.

**Cause.** Below level 3 a hold waits in a note under its epoch. A restore read only the newest state's holds, and nothing read an ended epoch's notes.
Two twins: one restore before the first finish lost the notes of all backups, and a restore of a later backup after the way back ended even the holds that this backup had.

**Fix.** A restore reads the notes of the epoch that it ends. Below level 3 it names them and notes them anew. From level 3 it places them at once.
Of those that the source lacks it places the newest 128, so that new backups find room. The rest are named, and wait for `upgrade finish`.

**Cost.** One listing for each restore, and one read for each note.

**Test.** `TestARestoreAfterTheWayBackKeepsEveryHold`, `TestARestoreBeforeTheFinishKeepsTheNotedHolds`.
