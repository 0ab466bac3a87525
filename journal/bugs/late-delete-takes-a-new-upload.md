# A delete of an original took a new upload to its key

**Found** by the model that built adoption, which left it as a stated limit.

**How it showed.** In a bucket without versions, whatever lay at a handed-over key was destroyed when the DELETE arrived, on time or from a paused leader.

**Cause.** The DELETE named only the key.

**Fix.** It carries the adopted ETag as its condition.

| Option | Verdict |
|---|---|
| Look first, then delete | A pause between the two is the bug itself. |
| A conditional DELETE alone | A store may ignore the condition in silence. |
| Refuse `--delete-originals` on such a store | It does nothing for the originals that were handed over already. |
| A conditional PUT of nothing, everywhere | Every accepted store heeds it, but it leaves an empty object, which no safe request can remove. |
| **Try the DELETE's condition once on an object of our own, and use the PUT where it fails** | Chosen. |

The condition has a trap: after a move of the bucket the same bytes can have another ETag, and the delete would spare them and be called `erased`. So the leader reads each original's first byte, and compares the bytes as the audit does if the ETag is new.

**What is left.** The adopted bytes themselves are deleted if they are put back, [which no request can avoid](../checked-adoption.md#a-late-delete-with-no-versions). A copy that cannot be recognized is spared as a new upload is. A leader of release `13e2537` still sends no condition. Nothing has run on Amazon S3.

**Cost.** One more GET for each such original, and six requests once in a leader's process.

**Test.** `TestALateDeleteSparesANewUploadInABucketWithoutVersions`, `TestOnlyACopyOfAnOriginalIsDeletedUnderAnotherETag`, and the test of a stale leader on real processes, which used to demand the loss.
