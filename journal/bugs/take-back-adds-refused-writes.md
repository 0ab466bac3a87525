# Taking back added writes that had been refused

**Found** by a review (a model). The manual had admitted it.

**How it showed.** A write whose client was told "nothing was written", or had left, showed after a restore.

**Cause.** Its object looks like that of a saved write.

**Fix.** A writer marks such an object with an empty one, `KEY.refused`, before it answers. One that a checkpoint of a minute later does not know was never saved either. Both are left and named.

**A second fix.** An upload that fails may be stored all the same, and at first got no mark. Now every key that was tried gets one.

**Weighed.** To delete the object would be tidier, but one wrong refusal would then cost saved rows.

**A third fix.** Where the bucket does not take the mark, it holds the same bytes as for a confirmed write, and the client was still told "nothing was written". No restore can keep that word.
So a write is now refused only once each of its objects is marked, as a delete is confirmed only once its receipt is stored. Otherwise it gets 503 and "may or may not have been saved", also if it was tried again apart from others and refused then.

**What is left.** After the newest checkpoint, a write whose outcome was unknown is added, as it might have been with no restore.

**Weighed too.** Marking saved writes in place of refused ones would keep the refusal, if no write were confirmed before its mark. That is a second round trip to the bucket in every write,
and the objects of the released programs have no mark.

**Cost.** The refusal of a write whose upload was tried waits for one more request to the bucket, for 500 ms more than the last upload took, at most. While the bucket is down, such a write gets an unknown outcome. Its status was 503 before, too.

**Test.** `TestFailedCommitIsNeitherRepeatedNorCleanedUp`, `TestOnlyRowsThatWereNotTakenBackStandInTheWayOfTheSweep`, `TestNothingIsCommittedUntilItIsUploaded`, `TestManyRestores`,
`TestAWriteWhoseObjectHasNoMarkIsNotCalledRefused`. That replaces an expected failure which asked `take-back` to leave such an object, and so to leave a confirmed write's too.

**Since.** Levels 4 and 5 are [no longer served](../levels.md#level-7-and-serving-one-old-level), so what is said here of serving them has gone, with its tests.
