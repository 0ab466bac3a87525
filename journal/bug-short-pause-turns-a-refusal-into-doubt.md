# A leader's short pause turned refusals into "unknown"

**Found** by CI on a busy machine: `TestABareMajorityWithNoBucketSavesOrRefuses` failed once, 6 s into the outage. The code is the same at e50b777.

**Cause.** A leader that cannot save refuses a change after 1.5 s. A follower that knows no leader gives up on what it has sent after the same 1.5 s. The leader lost its core for 60 ms, the follower forgot it, and
four changes came of age just then. A wrong guess was that the learner which reported it had changed its feed: later changes on the same feed were refused properly.

**Fix.** A writer whose bucket fails gives up on what it has sent only once it has had no leader for 300 ms. Only then does a leader hold changes for that long.

The first try did so whatever the bucket did. It reshuffled `TestAFailoverAmongSlowDisksOnLongLinksKeepsThePromise`, whose seed 0 then took 10.1 s. That test's six seeds are lucky: of 24, three miss the 10 s without
this fix (up to 10.8 s), and two missed it with the first try. So [that bug](bug-failover-among-slow-disks.md) is open at syncs of 1.2 s too, as the README says.

**Cost.** A change that was already 1.2 s old when the leader went, with the bucket down, is answered up to 300 ms later.

**Test.** `TestALeadersShortPauseTurnsNoRefusalIntoDoubt`. Both of its halves fail without the fix.
