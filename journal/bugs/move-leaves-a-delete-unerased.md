# After a move, a delete never became erased

**Found** at 0557e0e3 by a tester (a model): `move-leaves-a-delete-unerased`.

**How it showed.** After a move to a store with no versions, the cluster deleted a handed-over original, and then asked for the deletion of its old version.

**Cause.** A read tries each place where the bytes may be, and returned the error of the last. Once the copy had been remembered, the last was the old version id, which the new store rejects. That hid the answer that the key was empty.

**Fix.** The rejection of a version id no longer replaces "not found".

**Cost.** None.

**Test.** `TestAnOriginalIsSeenToLeaveAStoreThatRejectsItsVersion`.
