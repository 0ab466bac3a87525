# A restarted reader waited a minute for a silent bucket

**Found** at e50b777 by a tester (a model): `restarted-reader-waits-a-minute-for-a-silent-bucket`.

**How it showed.** It served after 61 s, though a follower had the catalog all along.

**Cause.** It listed the checkpoints with no hedge, in three tries of 20 s, and asked no writer meanwhile.

**Fix.** The claim, the listing and the packs are hedged. While a load lasts, the claim is read every 2 s, and the load ends if that gets no answer. A short limit on
the load itself would send a whole fleet to the followers wherever the checkpoint is large or lists slowly. The reader now serves after 9 s.

**Cost.** One small read every 2 s of a load.

**Test.** `TestAReaderThatRestartsBesideASilentBucketLoadsFromAWriter`.
