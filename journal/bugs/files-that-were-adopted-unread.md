# Files that the last release adopted were never read

**Found** by the model that fixed the same bugs for new adoptions.

**How it showed.** `adopt` counted a file with a wrong footer as adopted before, while queries missed its rows. A copy of such a file under SSE-KMS was not recognized.

**Cause.** Release `13e2537` kept only the footer's span and the ETag.

**Fix, in part.** The next `adopt` of the folder reads each such file once. It names one whose times pass its bounds, and notes the digest of each other. The audit was the other place for that, but it must be quick after a move, and may run on a reader.

**Second fix.** [The finish of the upgrade to level 7](../old-data.md) reads the times of each such file, and refuses while one has a wrong footer.

**What is left.** If the bucket is moved first, a true copy and other bytes of the same size look alike: all that is known of the original is an ETag which follows from neither. Damage from before the first read cannot be told from data for the same reason.

**Cost.** One read of each such file, a small note, and one GET of that note in each later run.

**Test.** `TestAQueryFindsTheRowsBeyondAFooterThatAnEarlierReleaseBelieved`, `TestAFileWithAWrongFooterWasNotAdoptedBefore`, `TestACopyOfAnEncryptedOriginalIsRecognizedOnceThatHasBeenVouchedFor`, `TestFilesThatTheFifthReleaseAdoptedAreReadOnce`.
