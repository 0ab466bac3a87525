# Writers took points in a new bucket before they would refuse the old one

**Found** by a tester (a model) in the code, for a new bucket that answers late. A test then showed it for any move.

**How it showed.** Writers took uploads at once after a move. If they crashed just then and started on the old bucket, that was not refused, and the catalog listed files whose objects it lacked.

**Cause.** A directory refuses the old place only once it has recorded the new one, and an index that its witness there never reached. The first took up to 2 s, and the second up to 10.

**Fix.** A writer in a new place records both as soon as most voters are shown to use it, and uploads wait for that. So a writer that is alone on a copy no longer uploads to it either.

A tester (a model) of that fix found two gaps, in `rollup-lands-before-a-move-is-recorded`. Maintenance did not wait. And a majority that had not yet recorded the move could go back without the writer that had.
So a writer now stays in doubt of its epoch until it has recorded the move. Changes need a majority with no doubt, and uploads, maintenance and merges wait for the same.

**Cost.** After a move, or a change of endpoint, a writer is ready a second or two later. A tester (a model) found that on a slow bucket the first save then misses the 10 s. The witnesses are now read beside the election, which
shortens that. A writer that moves also reads its own witness, and later the others', beside the claim. On processes the first save then took 9.6 s in place of 12.3 at 1.5 s a call, and 14.3 in place of 15.9 at 1.8 s.
The rest is a chain that the argument needs: store a witness, see the others', elect, store a witness with a new index. So `TestWritersThatMoveToASlowBucketSaveInTime` is still marked as a known bug.

**Tests.** `TestAWriterThatMayUploadInANewPlaceRefusesTheOldOne`, `TestNothingLandsInANewPlaceUntilAMajorityRefusesTheOldOne`, `TestAWriterThatMovesReadsItsWitnessBesideTheClaim`.
