# The release of the sweep did not ask after a second restore

**Found** by a tester (a model): `release-sweep-does-not-ask-after-a-second-restore`.

**How it showed.** It ended the way forward with no question.

**Cause.** It counted only what the last restore had given up.

**Fix.** Each report carries the count on while the sweep stays held.

**Cost.** None.

**Test.** `TestASecondRestoreStillCountsWhatTheFirstGaveUp`.
