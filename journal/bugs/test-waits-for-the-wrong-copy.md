# A test waited for ever for the wrong one of two processes

**Found** by a run of CI on a busy machine, in which the tests of `internal/node` had not ended after 13 minutes.

**How it showed.** `TestSecondProcessOnACopyEnds` starts a second process on a copy of a writer's directory, and waited for that one to end. The dump showed three writers at work: the first process had ended in its place.

**Cause.** The test was wrong. Peers keep the process that they hear, and take another once that has fallen silent, since they cannot tell that from a restart. The promise is that one of the two stops. Crowded runs reproduced it: the first had just been given the lead, and was deposed for a pause.

**Fix.** `TestOfTwoProcessesOnCopiesOneEndsAndTheOtherSaves` replaces it. One must end with a reason, within a minute, and the other must save as the same voter. That a steady first process is kept is shown in the simulator, by `TestASecondProcessOnACopyIsTurnedAway`.

**Runs.** It passed 720 times, 60 at once on 8 cores. The logs had 13 more changes of address than runs, so the second process took over in about that many.
