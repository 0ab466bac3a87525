# Files that the last release adopted were never read

**Found** by the model that fixed the same bugs for new adoptions.

**How it showed.** `adopt` counted a file with a wrong footer as adopted before, while queries missed its rows. A copy of such a file under SSE-KMS was not recognized.

**Cause.** Release `13e2537` kept only the footer's span and the ETag.

**Fix, in part.** The next `adopt` of the folder reads each such file once. It names one whose times pass its bounds, and notes the digest of each other. The audit was the other place for that, but it must be quick after a move, and may run on a reader.

**What is left.**

- A query still goes by the span in the catalog. It could avoid that only by opening every such file of its table, whatever range it asks for. To widen the span afterwards would add rows to windows that may be frozen, and that finished deletes have passed over.
- The leader could read each such file once by itself, as it does before it drops one. That was weighed, and not built for lack of time. A query learns only from the catalog, so the finding needs a new record at level 6, which a restore and an undo must carry. Queries would still miss the rows at level 5, and until the check has come round.
- If the bucket is moved first, a true copy and other bytes of the same size look alike: all that is known of the original is an ETag which follows from neither. Damage from before the first read cannot be told from data for the same reason.

**Cost.** One read of each such file, a small note, and one GET of that note in each later run.

**Test.** `TestAFileWithAWrongFooterWasNotAdoptedBefore`, `TestACopyOfAnEncryptedOriginalIsRecognizedOnceThatHasBeenVouchedFor`, `TestFilesThatTheLastReleaseAdoptedAreReadOnce`.
