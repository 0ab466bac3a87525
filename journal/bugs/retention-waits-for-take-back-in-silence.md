# A retention that waited for take-back was called on time

**Found** by a tester (a model), in the fix for [rows that expire before take-back](rows-expire-before-take-back.md).

**How it showed.** After a restore, `keelson policy` called a retention `active` and 0 s late while it took nothing. The metric was 0 too, so no alert on lateness could fire. Only `sweep_held` hinted at it.

**Cause.** Lateness counted the files that retention may take, and those that a late rollup holds. The new wait took files out of the first kind, and added no third.

**Fix.** Lateness counts the oldest expired row that awaits take-back, and the policy says what it waits for. That reaches the command, the page, the metric and `policy_late`. A retention has no other way to stop: a pause, a rollup and a clock that is behind were each reported already.

**Cost.** One field in the API.

**Test.** `TestRollupsCountWhatExpiresBeforeItIsTakenBack`.
