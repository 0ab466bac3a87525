# A batch of deletes never shrank far enough to be answered

**Found** by a tester (a model): `slow-batch-deletes`.

**How it showed.** At 100 ms a key, 300 expired objects waited for good.

**Cause.** A timeout halved the pace, from 3,000 keys and down to 250 at least, whatever the size of the batch. 250 keys take longer than a request may.

**Fix.** A timeout halves the batch that was sent, down to one key. The batch grows again only while it takes under 8 s, which [was a mistake](one-lost-delete-leaves-one-key-a-batch.md).

**Cost.** After a lost delete the pace starts low, and doubles each second up to 250 keys.

**Test.** `TestABatchOfDeletesShrinksUntilItIsAnswered`.
