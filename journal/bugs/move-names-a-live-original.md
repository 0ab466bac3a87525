# After a move, a delete named a live original

**Found** at 0557e0e3 by a tester (a model): `move-makes-job-deletes-name-a-live-original`. It was a regression; 13e2537 passes.

**How it showed.** After a move to a store with no versions, a drop and a second adoption, `job deletes` listed the live original. To delete it destroyed the table.

**Cause.** A later adoption was recognized by key and version id, and a move changes the id. The same happened when the move came after both adoptions. After a move to a store with versions, the original counted as gone while its copy was there.

**Fix.** At a key with a later adoption, only the very version that was adopted is named. The state also holds a version back once its bare key has been adopted again. To ask the store where each later adoption now lies was rejected, since that fails until an audit has recognized the copy.

**Cost.** At such a key an uncovered older version is no longer named for the earlier file, though the delete waits for it. Nor is the adopted version, if versioning was suspended before the second adoption. The list of all deletes does not ask the store, so after a move it can still cite a version id of the old one, which names nothing.

**Test.** `TestAfterAMoveNobodyIsToldToDeleteWhatWasAdoptedAgain`, `TestTheStateCallsNoVersionUnusedWhoseBareKeyWasAdoptedAgain`.
