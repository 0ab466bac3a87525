# Two late uploads that no seal stops

**Found** by a tester (a model), on real processes. Both are holes in [the seal after a delete](second-copy-of-an-old-upload.md).

**How it showed.** An object held erased rows again, while their delete said `erased`. No query read it. In the first case the sweep was seen to delete it, and by the code it does in the second too.

| Case | Cause |
|---|---|
| The held-up first copy of a write's upload arrives after its file was deleted. | Only a job's end names keys with an unanswered copy. `Upload` drops that fact, and a commit has no place for it. |
| An old leader's DELETE arrives after its successor has sealed the key, and then its upload does. | The seal is put at a key that an unanswered DELETE names. |

**Not fixed.** Both were reported in the round's last minutes, and no fix was built. One is possible for each.

- The first needs the fact carried from the upload through the commit into the state, which is a change of level 6. To send the rows again under a new key does not help, since the sweep would free the first.
- The second needs such a key never to be deleted, but its object swapped for the seal. That is the first write which can replace a data object, and an old term could make it too.

**Tests.** The expected failures `TestALateCopyOfAWritesUploadIsRefusedAfterItsObjectIsDeleted` and `TestALateDeleteRemovesNoSealThatALateCopyNeeds`.
