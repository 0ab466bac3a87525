# A key that was buried twice parked a collection

**Found** by a tester (a model): `interrupted-undo-makes-a-collection-fail-for-ever`.

**How it showed.** After undos whose callers hung up, a collection failed at every attempt on a sound bucket.

**Cause.** Its batch named one key twice. [The seal after a delete](second-copy-of-an-old-upload.md) was sent twice, and the 412 of the second passed for a late upload. That the second tombstone came from an undo that was given up is inferred.

**Fix.** Each key of a batch is sealed once.

**Cost.** None.

**Test.** `TestAKeyThatOneBatchDeletesTwiceIsSealedOnce`.

**Since removed.** [Nothing is sealed after a delete any more](../late-uploads.md), and the test went with that code.
