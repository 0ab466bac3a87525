# Points were confirmed on an older copy of the bucket that answered late

Found by a tester (a model) of [the earlier fix](move-to-a-copy-that-is-behind.md): `points-are-confirmed-on-an-older-copy-that-answers-late`.

**How it showed.** Three writers started on a copy from before their stop, whose store was down for 4 s. They confirmed some writes, and then exited as they should.
Back on the right bucket, every query of the table failed with `object_gone`.

**Cause.** Only the loop that writes the witness made the comparison. Uploads, orders and commits waited for the claim alone, which the copy has too.

**Fix.** All three now wait for the comparison as well. `ConfirmEpoch` makes it, so an upload does not wait for that loop. For commits a peer's word still counts.

**Cost.** A writer that starts in a new place takes no upload or order until it has read its own witness there, even if its peers reach the bucket.

**Test.** `TestNothingIsTakenOnACopyThatHasShownOnlyItsClaim`.
