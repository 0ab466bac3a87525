# A move said "every point" without an object

**Found** by a tester (a model): `standby-does-without-a-lost-original`.

**How it showed.** An adopted original was away for a moment while the mirror copied it. After the move every query of the table failed. By reading, so did any object that the standby had lost since its last sweep.

**Cause.** All outside the cluster's folder was forgiven, nothing remembered that, and a promotion took no listing.

**Fix.** No adopted file and none of the engine's is forgiven. A promotion and each `--once` list the standby, copy what it lacks, and refuse if a live object is in neither bucket. Another program's object is copied whatever its size, and those that are absent are counted in the report and the output.

**Cost.** A move first lists the standby, at one request for each 1,000 objects. Writes go on meanwhile. In seed 86 of `TestStandbys` that took a promotion past its 15 s, so one that has just listed for a leap does not list again, and it tries the store while it catches up.

**Test.** `TestTheStandbyWaitsForAnAdoptedOriginalThatIsAway`, `TestAFileOfTheDatabaseIsNeverForgivenItsObject`, `TestAMoveCopiesAgainWhatTheStandbyHasLost`, `TestAMoveStopsNothingIfNeitherBucketHasALiveObject` and `TestAnotherProgramsObjectIsCopiedOnceItIsThereWhateverItsSize`.
