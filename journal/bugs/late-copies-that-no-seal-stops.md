# Two late uploads that no seal stops

**Found** by a tester (a model), on real processes. Both are holes in [the seal after a delete](second-copy-of-an-old-upload.md).

**How it showed.** An object held erased rows again, while their delete said `erased`. No query read it. In the first case the sweep was seen to delete it, and by the code it does in the second too.

| Case | Cause |
|---|---|
| The held-up first copy of a write's upload arrives after its file was deleted. | Only a job's end names keys with an unanswered copy. `Upload` drops that fact, and a commit has no place for it. |
| An old leader's DELETE arrives after its successor has sealed the key, and then its upload does. | The seal is put at a key that an unanswered DELETE names. |

**Fixed** by [a key for each request, and signatures that expire](../late-uploads.md). Before that, a fixer (a model) had built a trial fix for each, of under 50 lines. Each made its expected failure stop showing. Neither was shown to be safe, so both were left out.

## The trial for a write's upload

When `Objects.Upload` had stored its object and a request was unanswered, it proposed a `Note` with that key before it returned, from level 6. The state added the key to those of the jobs, and the collection sealed it. The commit did not change.

| Why it was left | What a fix needs |
|---|---|
| A 503 counts as unanswered, and writes meet far more of those than jobs do. With one 503 for each upload, 20 writes left 20 seals. So a store that throttles would get one more PUT for each such file, and its collections would wait for those. | A measure of deletes under throttling, or a rule that tells a 503 from a request that is still on its way. |
| By the code, those keys push the jobs' keys out of the 16,384 that are remembered. That would reopen the bug that is fixed. | A list of their own. |
| Each such upload waits for an entry of the log, and fails with it. That was not tried with no majority or on a reader, and the simulator does not run `Objects.Upload`. | The keys in the commit itself. |

To send the rows again under a new key does not help, since the sweep would free the first.

## The trial for a late DELETE

A collection left the keys that need a seal out of its DELETE. It read each, and swapped the object for an empty one with `If-Match`, or created the seal if there was no object. So no DELETE names such a key while it needs its seal, and the key is never free.
The other short tests of `internal/maintenance` passed. No format changes.

It was left because it adds a second way to destroy data, which the checks of safety do not see. The simulator's `checkDelete` judges only deletes for a live file and for the grace, and `checkPut` takes any empty write for a harmless seal.
The checker of `keelson chaos` finds the deletion of a live file in the same way, and has "it was emptied and never deleted" as a planted violation. A fix must first teach both to judge such a swap as a delete, and then pass their seeds and plants.
The trial also read each whole object for its ETag, where one byte would do.

**Tests.** `TestALateCopyOfAWritesUploadIsRefusedAfterItsObjectIsDeleted` and `TestALateDeleteRemovesNoSealThatALateCopyNeeds`.
