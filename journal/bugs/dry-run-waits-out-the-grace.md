# A dry run waited out the grace

**Found** by a tester (a model), by reading, as the twin of [a regression on the leader](leader-that-cannot-list-stops-deletion.md). It was then shown on real processes.

**How it showed.** A follower's listings hung, and a plain `keelson undo` was sent to it. The command begins with a dry run, which waited for as long as the fault lasted. The grace ran out meanwhile, and the rows were deleted.

**Cause.** A dry run holds no lease, so the grace runs. The watch beside it only read an object, and the leader stops the grace only for its own listings.

**Fix.** A dry run also lists one key, and gives up if that takes a minute. The command then goes on as in any outage: to another writer, or to the undo itself, which holds the lease.
A shorter limit would refuse stores that always list slowly. To stop the grace for any writer's listings would let one follower stop all deletion for a day.

**Cost.** One listing every 4 s of a dry run.

**Left open.** A dry run still uses up the grace, so a plain `keelson undo` in its last minute, or with a grace that short, can come too late. A lease for it would make a dry run change the state, and hold up other undos.

**Tests.** `TestADryRunGivesUpListingsThatHang` and `TestADryRunOutwaitsListingsThatAreSlow`. `TestTheGraceStandsStillDuringADryRun` is expected to fail. No tester has tried the fix.
