# A second restore took back objects that had been released

**Found** by `TestManyRestores`, at seed 8001313.

**How it showed.** Restore, `take-back`, `release-sweep`, a backup and a second restore, all within a minute. Below level 4, a point got back the value that had been corrected.

**Cause.** The first restore's objects were still in the bucket. They were less than a minute older than the backup, so they counted as writes on their way, and all got one rank.

**Fix.** An object whose id is before the newest state's horizon can no longer be saved, and is left. Every restore moves the horizon up to its own time.

**Cost.** None.

**Test.** `TestKnownRestores`.

**A twin**, at seed 8005309: the source was a fork, whose horizon says nothing, so the rule was skipped. The horizon is now that of the newest checkpoint that is of the true history. With no such checkpoint it is the time at which the epoch began.
