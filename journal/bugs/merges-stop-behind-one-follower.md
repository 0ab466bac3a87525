# One follower with no bucket stopped all merges

**Found** by a tester (a model): `merges-stop-behind-one-follower-without-the-bucket`. It came from [an earlier fix](unconfirmed-merge.md), and was in no release.

**How it showed.** A follower's keys expired. Every merge of the compactor that it fed was refused, and then parked.

**Cause.** That writer took its own failure to read for a verdict on the merge, and a compactor keeps its feed for as long as the log flows.

**Fix.** A writer that could not read the bucket asks the others, by an errand, as it does for the ledger. A verdict on the object stands. Closing the feed instead would not do in a bare majority, whose only follower may be that writer.

**Cost.** None. A writer of an earlier release confirms nothing for another.

**Test.** `TestAWriterThatCannotReadTheBucketHasAnotherConfirmAMerge`.
