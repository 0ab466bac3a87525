# A delete waited for windows that it had no part in

**Found** by two testers (models).

**How it showed.** `delete-by-shard-waits-for-an-open-window` and `delete-waits-for-tomorrow-behind-a-backlog`: no file held the rows, and the delete stayed
pending until a window closed, up to weeks later.

**Cause.** The mark that a window counts deleted rows spread. A landing passed it up for all of its span, and at the limit of 16,384 stretches it was joined to
its neighbours.

**Fix.** It is put only where the rollup has a file or an open job, by one function, and a join leaves it as wide as it was.

**Cost.** Level 4.

**Test.** `TestADeleteWaitsOnlyForWindowsThatHaveRows` and `TestABacklogDoesNotWidenWhatADeleteWaitsFor`.
