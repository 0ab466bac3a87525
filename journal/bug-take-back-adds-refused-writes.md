# Taking back added writes that had been refused

**Found** by a review (a model). The manual had admitted it.

**How it showed.** A write whose client was told "nothing was written", or had left, showed after a restore.

**Cause.** Its object looks like that of a saved write.

**Fix.** A writer marks such an object with an empty one, `KEY.refused`, before it answers. One that a checkpoint of a minute later does not know was never saved either. Both are left and named.

**A second fix.** An upload that fails may be stored all the same, and at first got no mark. Now every key that was tried gets one.

**Weighed.** To delete the object would be tidier, but one wrong refusal would then cost saved rows.

**What is left.** After the newest checkpoint, a write that got no answer is still added. So is one whose mark the bucket does not take. The bucket then holds the same bytes as for a confirmed write.

**Possible, and not built.** Marking saved writes in place of refused ones would tell them apart, if no write were confirmed before its mark. That is a second round trip to the bucket in every write,
and the objects of the released programs have no mark.

**Cost.** The refusal of a write whose upload was tried waits for one more request to the bucket, for 500 ms at most.

**Test.** `TestFailedCommitIsNeitherRepeatedNorCleanedUp`, `TestOnlyRowsThatWereNotTakenBackStandInTheWayOfTheSweep`, `TestNothingIsCommittedUntilItIsUploaded`, `TestManyRestores`.
