# The bucket stored the second copy of an old term's upload

**Found** by a tester (a model): `second-copy-of-an-old-terms-upload-is-stored`.

**How it showed.** A rollup's upload was held up, and its copy landed. A later leader erased a turbine and deleted that object. The first request then got 200, and the erased sums were in the bucket again.

**Cause.** Only the object at a key makes the bucket refuse an upload. The job had ended, so nobody sealed the key, and the delete freed it. The same held for a dead leader's upload that the sweep deleted.

**Fix.** From level 6 a job's end names the keys that a request may still reach: those of its own uploads with an unanswered copy, and those that a seal found taken. The state keeps the hashes of the last 16,384. A collection seals such a key after it deletes it, and fails if the key was written in between. Reads, restores and audits take a seal for a deleted object.

**Cost.** Up to 128 KiB of state, and an empty object for 30 days for each such key. `Objects.Get` calls an empty object gone. Levels 4 and 5 are unchanged. So are the objects of checkpoints, which hold no rows, since an empty pack would pass for a damaged one.

**Test.** `TestALateCopyOfALandedUploadIsRefusedAfterItsObjectIsDeleted`, `TestALateCopyOfADeadLeadersUploadIsRefusedAfterTheSweep` and `TestARestoreTakesASealForNoObject`.

| Weighed | Why not |
|---|---|
| Create an empty object first, and upload with `If-Match` | It doubles the writes of every job, and an empty object would no longer be a seal. |
| Never land a key with an unanswered copy | Each lost request would cost a whole job, which is what copies are there to avoid. |
| A flag on the file and its tombstone | It has no bound to state, but changes the packed catalog, and misses the orphans of a dead leader. |
| Swap the object for its seal in one request | It closes the round trip in which the key is free, but is the first write that can replace a data object. |

The checker of `keelson chaos` then called such a seal garbage that had stayed. It now allows an empty object at a collected key if the record shows a second write to it, or an upload that met a fault. Any other seal, and any byte of data, still fails.

**Since replaced.** The seal after a delete had [two holes](late-copies-that-no-seal-stops.md), and gave way to [a key for each request](../late-uploads.md). The checker's allowance went with it.
