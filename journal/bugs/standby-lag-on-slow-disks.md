# A standby's lag was understated on slow disks

**Found** by a tester (a model): `standby-lag-is-understated-on-slow-disks`.

**How it showed.** With syncs of 30 s, a fresh node said 1.24 s where the standby lacked a point of 20 s before.

**Cause.** The lag took the last applied tick to be at most 500 ms old. A tick needs a sync, and freshness does not.

**Fix.** The lag is at least the age of the standby's last tick by the node's clock, which on a writer is the corrected one.

**Cost.** A reader whose clock is ahead overstates the lag by that.

**Test.** `TestAFreshNodeWhoseTicksAreNotSavedDoesNotUnderstateAStandbysLag`.
