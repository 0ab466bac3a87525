# The way back from an upgrade ended every backup's hold in silence

**Found** at e50b777 by a tester (a model): `way-back-ends-later-holds-unnamed`.

**How it showed.** A backup that was whole for 7 days restored 10 of its 30 points, after the way back and `release-sweep`.

**Cause.** A state below level 3 can have no hold, and the report had no list of those that end.

**Fix.** The restore names each such backup before it asks. Each hold waits in a note for the next finish, and says if objects may have gone meanwhile.

**What is left.** Until that finish nothing is held. The way back is for running a released program, which at levels 1 and 2 deletes a file's object after the grace, whatever lists it.

**Possible, and not built.** The restore could copy each later backup's objects under keys that no such program deletes, and a later restore could look for them there. That can double the bucket.

**Cost.** None.

**Test.** `TestTheWayBackKeepsWhatLaterLevelsErased`, `TestTheFinishAfterTheWayBackHoldsALaterBackupAgain`.
