# An erased original was uploaded again, and adopted

**Found** by a tester (a model).

**How it showed.** A delete waited for a kept original, its owner deleted that, and the delete became `erased`. A sync job then put the file back, and the next regular adoption brought the erased rows back. The delete was still called `erased`.

**Cause.** The cluster forgot a kept original once it had left the bucket.

| Option | Against |
|---|---|
| A warning in the manual | It was there, and a sync job does not read it. |
| Remember every kept original for good | A folder that is filled and emptied all the time would reach the limit of 32 million, and each costs a writer about 100 bytes. |
| Refuse the key for good | The owner could not put back a cleaned file. |
| **Remember those that may have held a delete's rows, and read a new upload for those rows** | About 100 bytes for each such original |

**Fix.** At level 7, the leader's finding that originals are gone names those that a delete may have met. They join the condemned ones as if they had been lost, so the check that follows a drop applies to them too. A restore that goes back inherits them.

**What is left.** The same rows under another key are a new write, as they would be in line protocol. Once 100,000 later deletes have made the cluster forget the delete, it refuses any upload to that key.

**Test.** `TestAnErasedOriginalThatIsUploadedAgainBringsNoRowBack`, `TestAnErasedOriginalIsRememberedOnceItIsGone`.
