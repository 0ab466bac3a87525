# A cut between two followers made them call live readers lost

**Found** at 6594ddcd by a tester (a model). The false alarm used to last a minute. [The fix for dead readers](dead-readers-count-as-working.md) made it last as long as the cut.

**How it showed.** While two followers could not reach each other, each raised `readers_lost` or `compactors_lost`, though all of those were up and fresh. The leader's status was right.

**Cause.** A writer passes on the reports only of the learners that it feeds. The status took the age of the last report for the learner's own silence.

**Fix.** A node that misses a voter, and does not lead, takes no silence for a loss. It raises `writer_down`, and still counts the members that the leader has dropped.

**Cost.** While a writer is down, the leader alone names dead learners after 10 s. The others do once it has dropped them, which takes 30 s of one term.

**What is left.** Such a follower's table of members still shows those learners as down, with the time since it last heard of them.

**Test.** `TestAFollowerThatMissesAWriterLeavesSilentReadersToTheLeader`.
