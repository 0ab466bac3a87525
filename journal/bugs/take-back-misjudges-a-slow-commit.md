# Take-back gave up on a file that was committed long after its upload, and did not say so

**Found** by a tester (a model), twice: `take-back-calls-a-slow-commit-never-saved` and `take-back-deletes-a-file-committed-after-the-delete`.

**How it showed.** An embedded database uploaded a file, and committed it after the newest checkpoint. If a minute had passed, `take-back` said that it was never saved. If a delete of its range had come in between, that took its rows.
Either way 1 row of 21 was left, and `release-sweep` let the object go without asking.

**Cause.** Both rules took the time in an object's id for that of its commit. That holds for the built-in engine, whose writes have 15 s. Any other program has the id horizon.

**Fix.** Only a mark or the horizon now proves that an object was never saved, unless it is the engine's. Any other such object is named as left, as is one whose rows a lost delete takes only by its id.
So it stands in the way of the sweep, and no window over it is called whole.

**What is left.** Its rows are [not added](../no-fix.md#a-file-that-is-committed-long-after-its-upload).

**Cost.** After a restore, an upload of the last 15 minutes that such a program gave up and did not mark makes `release-sweep` ask, and needs a `policy vouch`. One of the engine's keeps the past from being called whole until `take-back` has run.

**Test.** `TestAFileThatMayHaveBeenCommittedLateStandsInTheWayOfTheSweep`, `TestAnUploadThatCannotHaveBeenCommittedLateStandsInNoWay`. `TestAFileThatIsCommittedLongAfterItsUploadIsTakenBack` is expected to fail.
