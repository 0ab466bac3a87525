# A leader that could not list stopped all deletion, in silence

**Found** at 27504143 by a tester (a model). It is open. Release `13e2537` does not have it.

**How it showed.** The bucket denied only the leader its listings, and a retention expired three files under a grace of 10 s. Two minutes later their objects were still there, the same writer led, and `status` was green.

**Cause.** It came with [the fix that stops the grace while an undo could not list](failed-undo-loses-its-objects.md). The leader puts its own view into each tick, although the other writers could make an undo.
`collection_late` is measured against the grace as it has been lengthened, so it stays at zero through any standstill. And `bucket_fails` leaves listings out.

**Why it is not fixed.** There was no time for an attempt. The writers would have to tell each other whether they can list, and the status would have to name a grace that stands still. To take the earlier fix back would lose undos again, where this only keeps objects for longer.

**Test.** `TestDeletionThatAStoppedGraceHoldsUpForHoursIsReportedLate` is expected to fail. It shows that nothing is reported, and not that the leader stays.
