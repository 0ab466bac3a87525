# The passes over the old bucket count in the new

**Who found it.** A tester of the standby.

**How it showed.** A delete waited for the mirror's sweep of the standby. Once that was promoted, the delete said `erased` at once, with all 100 rows in the bucket.

**The cause.** The state kept the sweep's passes, which had listed another bucket.

**The fix.** A promotion forgets them. So does the restore of a copy, and one that goes back to before either.

**The cost.** After a move, earlier deletes are `removed` until the sweep is released and has made a pass.

**The tests.** `TestNoPassOverTheOldBucketCountsInTheNew`.
