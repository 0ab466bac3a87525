# A new leader's first rollup waited for unrelated jobs to close

**Found** by `TestARollupIsNotLateBehindTwoFaultyLeaders`, once other changes had shifted its seeds. A rollup was due for 15.1 s, where the known issue has a ceiling of 15.

**Cause.** A takeover must seal the old jobs' keys before it plans. It also waited until each job was closed in the log, which only that job's own windows need. On slow disks that is one more commit in series.

**Fix.** The takeover waits 20 ms for the closes, so that on quick disks their windows still share the first swap of the head. Then it plans without them.
In 24 seeds with syncs of 550 ms, the mean delay fell from 12.8 s to 11.7 s, and the worst from 15.2 s to 14.3 s.

**Cost.** Where a commit takes over 20 ms, the window of an old job may wait for a second swap of the head.

**Test.** `TestATakeoverPlansWhileOldJobsClose`. The known issue stays, since the delay is still over 10 s.
