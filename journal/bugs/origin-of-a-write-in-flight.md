# A write in flight at a drop passed the guard on buckets

**Found** at e50b777 by a tester (a model) of the clients: `write-in-flight-at-a-drop-passes-the-bucket-guard`.

**How it showed.** A table was dropped and taken by `prod` while a write from `test` was being uploaded. That write landed, and overwrote `prod`'s point.

**Cause.** A flush left its origin out of the change if the writer's own copy of the table agreed, so the log had nothing to check.

**Fix.** Every flush names its origins. **Cost:** some tens of bytes of log for each table of a flush.

**Test.** `TestAWriteInFlightAtADropOverwritesNoOtherBucket`.
