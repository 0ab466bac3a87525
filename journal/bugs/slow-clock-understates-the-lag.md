# A node whose clock was behind understated a standby's lag

**Found** by the model that fixed the lag on slow disks, as a limit of that fix.

**Cause.** On slow disks the last tick is seconds old, and only the node's own clock made up for that.

**Fix.** The bucket's clock counts too, which comes with the report. It adds at most 30 s, so one that is ahead raises no alarm.

**Test.** `TestANodeWhoseClockIsBehindUnderstatesNoLagOnSlowDisks`.
