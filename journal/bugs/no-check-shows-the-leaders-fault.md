# A leader whose fault no check showed led on

**Found** by testers (models): `leader-that-cannot-store-a-rollup-leads-for-ever` with five writers or a 400, and `leader-that-fails-late-in-a-job-gives-way-late`.

**How it showed.** A leader whose uploads alone failed as they were stored led for ever. One whose uploads hung gave way after 3 minutes, and one whose executor failed late in a job after five attempts. A leader that alone could not read a job's last file, or store the head, led for ever too.

**Cause.** The lead moved only once the leader had failed a check that a follower had passed. Each new fault needed a check of its own, on both sides.

**Fix.** The leader's real attempts now stand for its side. If they go on failing after a follower has passed, that follower [gets its turn](../turns.md). The leader's rehearsals, long uploads and proving seals are deleted.

**Cost.** A fault that all writers share, and that no check shows, costs one term for each writer, and then one at ever longer intervals.

**Tests.** `TestALeaderWhoseFaultNoCheckShowsGivesWay`, `TestALeaderThatAloneCannotReadAJobsLastFileGivesWay`, `TestALeaderWhoseExecutorAloneFailsLateInALongJobGivesWayInTime` and `TestALeaderThatCannotStoreGivesWayThoughFollowersSealEveryKey`. `TestAFaultThatAllShareAndNoCheckShowsCostsEachWriterOneTurn` states the bound.
