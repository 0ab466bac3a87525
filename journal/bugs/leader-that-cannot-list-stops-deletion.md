# A leader that could not list stopped all deletion, in silence

**Found** at 27504143 by a tester (a model). Release `13e2537` does not have it.

**How it showed.** The bucket denied only the leader its listings, and a retention expired three files under a grace of 10 s. Two minutes later their objects were still there, the same writer led, and `status` was green. It was as silent with every writer denied.

**Cause.** It came with [the fix that stops the grace while an undo could not list](failed-undo-loses-its-objects.md). The leader put its own view into each tick, although the other writers could make an undo.
`collection_late` is measured against the grace as it has been lengthened, so it stays at zero through any standstill. And `bucket_fails` left listings out.

**Fix.** Each writer tells the others how its last try has fared. The leader lets the grace run if a live writer has just read and listed. Silence is no such evidence, so an earlier release, or a writer that has not tried, vouches for nothing.
A writer whose tries have failed for 30 s is named under `bucket_fails`, by every writer.

**Cost.** A field in the pulse. An operator may have to send the undo to a sound writer, and gains a day if it fails on the other. Level 5 has no such day, so there the leader still goes by its own view, for up to an hour, and only the report is new.

**Test.** `TestTheGraceRunsWhileAnotherWriterCouldUndo`, `TestAWriterVouchesOnlyForReadsThatItHasMade` and `TestStatusNamesAWriterThatCouldMakeNoUndo`.
