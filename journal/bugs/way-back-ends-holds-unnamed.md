# The way back from an upgrade ended every backup's hold in silence

**Found** at e50b777 by a tester (a model): `way-back-ends-later-holds-unnamed`.

**How it showed.** A backup that was whole for 7 days restored 10 of its 30 points, after the way back and `release-sweep`.

**Cause.** A state below level 3 can have no hold, and the report had no list of those that end.

**Fix.** The restore names each such backup before it asks. Each hold waits in a note for the next finish, and says if objects may have gone meanwhile.

That left nothing held until the finish. The way back is for running a released program, which at levels 1 and 2 deletes a file's object after the grace, whatever lists it.

**A second fix.** Every release collects its tombstones in order, stops at the first that is not due, and deletes data in no other way. So the restore puts a *stay* at the front of the queue for each hold:
a tombstone that names no object, stamped with the hold's end. At level 4 the placing of that hold takes it away. On processes, the first and the second release both kept a later backup's objects through a delete and a sweep.

| Not chosen | Why |
|---|---|
| Copy each later backup's objects | It can double the bucket. |
| Have this build's leader skip the noted keys | A released program would not. |

**Cost.** A stay keeps every dead object, erased rows included, and not only the backup's. At 300 changes a second the limit of 32 million comes in 30 hours, and maintenance then stops.
The restore says so before it asks, and `--end-holds` gives the backups up instead.

**Test.** `TestTheWayBackKeepsALaterBackupsHold`, which asked for a hold that no state below level 3 can have, and now asks what may be deleted. `TestDeletionGoesOnAfterTheWayBackOnceNoBackupIsToBeKept`,
`TestTheWayBackKeepsWhatLaterLevelsErased`, `TestTheFinishAfterTheWayBackHoldsALaterBackupAgain`.
