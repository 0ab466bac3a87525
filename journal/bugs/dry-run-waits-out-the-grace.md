# A dry run waited out the grace

**Found** by a tester (a model), by reading, as the twin of [a regression on the leader](leader-that-cannot-list-stops-deletion.md). It was then shown on real processes.

**How it showed.** A follower's listings hung, and a plain `keelson undo` was sent to it. The command begins with a dry run, which waited for as long as the fault lasted. The grace ran out meanwhile, and the rows were deleted.

**Cause.** A dry run holds no lease, so the grace runs. The watch beside it only read an object, and the leader stops the grace only for its own listings.

**Fix.** A dry run also lists one key, and gives up if that takes a minute. The command then goes on as in any outage: to another writer, or to the undo itself, which holds the lease.
A shorter limit would refuse stores that always list slowly. To stop the grace for any writer's listings would let one follower stop all deletion for a day.

**Cost.** One listing every 4 s of a dry run.

**Tests.** `TestADryRunGivesUpListingsThatHang` and `TestADryRunOutwaitsListingsThatAreSlow`.

## The dry run still used up the grace

A plain `keelson undo` in its last minute, or with a grace that short, still came too late. A lease for the dry run had been ruled out, since it would change the state and hold up other undos.
But a lease is shared until some attempt freezes its tables, so one that freezes nothing holds up no undo.

**Fix.** On a terminal, a plain `keelson undo` sets `stopGrace` in its dry run, and the writer keeps a lease open beside it. The lease then runs out, which leaves a minute of each grace, or the undo shares it.
`--dry-run` changes nothing, as before. Earlier releases refuse a field that they do not know, so the command asks those again without it.

**A twin.** An attempt that shared a lease first renewed it after 2 s. If it ran out before that, the whole redo ran with no lease. The attempt now renews it at once.

**Cost.** An undo that is not confirmed holds up all deletion for its dry run and up to about 70 s more, and `keelson job` shows an undo for 10 s of those. With a grace of 30 s, objects went after 42 s in place of 32.

**Left.** The grace runs while the question waits for an answer. Below level 6 the dry run takes no lease: that stops no grace there, and would let it run through an outage of the bucket.

**Tests.** `TestTheGraceStandsStillDuringADryRun` was an expected failure. It now asks as the command does, and its dry run takes five minutes in place of one. `TestAnUndoKeepsTheGraceStillWheneverItIsConfirmed` shows the twin.
`TestOnlyADryRunThatLeadsToAnUndoStopsTheGrace` covers the command. On real processes, with a grace of 30 s and a follower whose listings hung, the undo was too late before the fix and brought the rows back after it. No tester has tried the fix.
