# A leader that could not list stopped all deletion, in silence

**Found** at 27504143 by a tester (a model). Release `13e2537` does not have it.

**How it showed.** The bucket denied only the leader its listings, and a retention expired three files under a grace of 10 s. Two minutes later their objects were still there, the same writer led, and `status` was green. It was as silent with every writer denied.

**Cause.** It came with [the fix that stops the grace while an undo could not list](failed-undo-loses-its-objects.md). The leader put its own view into each tick, although the other writers could make an undo.
`collection_late` is measured against the grace as it has been lengthened, so it stays at zero through any standstill. And `bucket_fails` left listings out.

**Fix of the silence.** A writer whose tries have failed for 30 s says so in its pulse, and every writer names it under `bucket_fails`.

**What was taken back.** At first the leader also let the grace run if another live writer had just read and listed. The next tester (a model) made the leader's listings hang, and asked it for an undo 27 s before the deadline.
The dry run waited, held no lease, and nothing sent it to the sound writer. The rows were deleted, in 3 runs of 3. That another writer could undo does not show that the operator's undo gets there.
The stall only keeps objects for longer, so it is the lesser bug, and it stays open.

**Tests.** `TestAWriterSharesOnlyALastingFailureOfItsReads` and `TestStatusNamesAWriterThatCouldMakeNoUndo`. `TestDeletionThatAStoppedGraceHoldsUpForHoursIsReportedLate` is expected to fail.
