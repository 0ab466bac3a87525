# A leader with a slow bucket stayed, because it had the only quick disk

**Found** by the simulator, in one lasting seed (930,009,416 at 3cb77bb).

**How it showed.** The followers' disks were slow, and the leader's calls to the bucket took a second. It led on for 11 s, until an upload stalled and it lost a trial. A rollup was due for 10.5 s.

**Cause.** No successor is chosen that would hand the lead back for a strain of its own, and each follower's disk was over four times slower than the leader's. But none would have handed it back, since a candidate's
disk counts as no quicker than the median. That rule came later, and the first still went by the leader's own disk.

**Fix.** The leader compares itself as its successor would rank it.

**Cost.** None is known. Each change waits for the middle disk, whoever leads.

**Test.** `TestTheOnlyQuickDiskKeepsNoLeaderWithASlowBucket`.
