# An outage of the bucket used up the time for an undo

**Found** by a tester (a model): `undo-in-an-outage-of-the-bucket-is-lost`.

**How it showed.** The command gave up after 33 s and blamed `--url`. The objects went as soon as the bucket was back.

**Cause.** The undo waited for the archive for 30 s, and the grace ran on.

**Fix.** The undo waits for as long as its caller does, and from level 6 [the grace stands still](../undo-promises.md#the-deadline). `history` goes by the countdown once the printed time has passed.

**Cost.** Deletion and erasure are later by the length of the outage.

**Test.** `TestAnUndoOutwaitsAnOutageOfTheBucket`, `TestTheGraceStandsStillWhileTheBucketIsDown` and `TestAnOutageOfTheArchiveDoesNotUseUpTheGrace`.
