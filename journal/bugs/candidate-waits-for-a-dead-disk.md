# A candidate waited for ever on a dead disk

**Found** by the simulator, once a new task had shifted its schedules.

**How it showed.** Four of six writers were up with sound disks, and none led for as long as the run lasted.

**Cause.** A candidate keeps its ballot open for a stalled disk if no other ballot could be won. It judged that by the writers that were live.
A writer that restarts on an old disk may vote once it is cleared, but is live only once it follows a leader. It had been down when the votes were asked for, and was never asked again.

**Fix.** The candidate counts the writers that could vote.

**Test.** `TestACandidateWaitsForNoDeadDiskOnceARestartedWriterCouldVote` fails without the fix.
