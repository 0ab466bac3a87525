# A restore called the window of a lost late point whole

**Found** by the model of points, which had to excuse it.

**How it showed.** A point for an old window came after the backup. After the restore that window lacked it and was whole, until `take-back` ran, and for good if it did not.

**Cause.** A restore doubted only the time that it went back over. A late point may be of any time, and only its object says which.

**Fix.** If a restore leaves objects, all the past of each raw table is *unchecked*, and no rollup is whole there. The last call of `take-back` ends that, as it has then added or reported every object.
Releasing the sweep first makes the doubt last. An object that cannot be read counts for all the past of its table. A restore also disowns what the newest checkpoint had disowned.

A tester (a model) found the same of a table that the backup lacks, for points that were not late: `restore-calls-a-new-tables-lost-time-whole`. So a table is also unchecked from its first rollup on.

**Weighed.** Doubting only each object's span needs every footer read during the restore, and a merge's span reaches far back. That doubt would also have outlasted `take-back`.

**What is left.** Nothing shows a point that has expired from every tier, or whose object lies outside the cluster's folder and is in no checkpoint.

**Cost.** Level 4. From a restore until `take-back` has run, `wholeUntil` vouches for nothing. Without `take-back`, it takes `policy vouch`.

**Test.** `TestARestoreDisownsTheWindowOfALatePointThatItLost`, `TestThePastIsWholeAgainOnlyOnceTakeBackHasSeenEveryObject`, `TestAPointThatWasGivenUpStaysLackingThroughAnotherRestore`,
`TestTheRollupOfATableThatTheBackupLacksIsNotWholeUntilTakeBack`.
Where a restore leaves objects, the model of points now counts late points as lost too, and no longer demands that the past be whole.
It takes the report's word for that, so `TestARestoreThatLosesNoPointLeavesThePastWhole` checks the word.
