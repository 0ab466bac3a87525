# One lost delete left one key in each batch

**Found** by a tester (a model): `one-lost-delete-leaves-one-key-a-batch`.

**How it showed.** On a store that takes 8.5 s over any batch, deletion all but stopped after one lost request.

**Cause.** [An earlier fix](slow-batch-deletes.md) halved the lost batch, however small, and let no slow batch grow.

**Fix.** One loss leaves at least an eighth of the largest request that was allowed. After 32 slow answers, batches grow until one is lost. To add a key after every slow answer was tried first, and met too many timeouts at 5 s a key.

**Cost.** A small batch that is too slow takes up to two more timeouts to shrink. A store that is slow for each key meets a timeout now and then.

**Test.** `TestLostDeletesDoNotLeaveOneKeyABatch`.
