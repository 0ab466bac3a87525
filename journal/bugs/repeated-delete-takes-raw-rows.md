# A repeated delete from a rollup took raw rows

**Found** by a model that reviewed the promises.

**How it showed.** Raw rows were backed up, rolled up and expired, and a series was then deleted from the rollup. The restore of that backup deleted the series from the raw rows, which nobody had asked for.

**Cause.** The rows would have brought the series back into the rollup. A restore could already let such a delete stand until its windows are made, but did so only if another rollup needed the rows, and only 256 times.

**Fix.** The delete stands whenever it can, with no limit. A redo that passes an earlier restore does what that one did, since the later log depends on it.
The raw rows still go at level 3, which has no standing deletes, and where the restored table of that name is another kind of rollup.

**Cost.** The raw table takes no write in those windows until they are reopened, as was so after the first delete. Each write looks at every standing delete.
A tester (a model) then showed that a reopen, or a rollup with another window, counts the series again, since its raw rows are there. The restore now says so for each such delete.

**Tests.** `TestARepeatedDeleteFromARollupTakesNoRawRows`. `TestARestoreRepeatsADeleteFromARollupWhoseRawRowsAreBack` demanded the old behaviour, and now demands that the rows stay and the window does not return.
