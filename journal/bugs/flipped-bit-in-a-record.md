# One flipped bit in the bucket ended the cluster

**Found** at e50b777 by a tester (a model): `flipped-bit-in-the-claim-sets-every-disk-aside`, `flipped-bit-in-a-witness-halts-the-cluster` and `flipped-bit-in-the-head-halts-the-cluster`.

**How it showed.** With the claim's epoch 1 read as 3, all writers set their directories aside at their next start. A bit in the term of a witness or of the head halted the cluster for good.

**Cause.** These objects and the ledger were JSON with no checksum, and were taken at their word.

**Fix.** Each ends in a `crc32` field over all before it, which earlier releases ignore, so it needs no level. One with a wrong sum counts as lost, and the head as damaged. A flip in the field's
own name leaves a record with no sum, whose other bytes are sound.

**Cost.** 19 bytes.

**What is left.** What an earlier release wrote has no sum. For the claim that lasts until `keelson upgrade finish` writes it again.

**Test.** `TestNoFlippedBitMakesARecordSayAnotherThing` flips each bit of all four.
