# A leader's short pause turned refusals into "unknown"

**Found** by CI on a busy machine: `TestABareMajorityWithNoBucketSavesOrRefuses` failed once, 6 s into the outage. The code is the same at e50b777.

**Cause.** A leader that cannot save refuses a change after 1.5 s. A follower that knows no leader gives up on what it has sent after the same 1.5 s. The leader lost its core for 60 ms, the follower forgot it, and
four changes came of age just then. A wrong guess was that the learner which reported it had changed its feed: later changes on the same feed were refused properly.

**Fix.** A writer gives up on what it has sent only once it has had no leader for 300 ms.

For a while that held only if its bucket failed, because the wider rule reshuffled the seeds of [a slow failover](failover-among-slow-disks.md). That was a wrong turn: the wider rule is one of that bug's fixes.

**Cost.** A change that was already 1.2 s old when the leader went is answered up to 300 ms later.

**Test.** `TestALeadersShortPauseTurnsNoRefusalIntoDoubt`. Both of its halves fail without the fix.
