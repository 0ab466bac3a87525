# A damaged head failed every follower's trial

**Found** by a tester (a model): `damaged-head-keeps-the-lead-on-a-denied-writer`.

**How it showed.** The head was damaged, and the leader alone was denied writes of it. No window landed in 40 s, and the lead did not move.

**Cause.** A leader had learned to replace a damaged head, but a trial still took one for a fault of the follower that read it.

**Fix.** A trial passes a damaged head, as it does a deleted one.

**Test.** `TestALeaderThatIsDeniedADamagedHeadGivesWay`.
