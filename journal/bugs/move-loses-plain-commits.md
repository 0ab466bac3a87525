# A planned move lost the last plain commits

**Found** by a tester (a model): `move-loses-the-last-plain-commits`.

**How it showed.** 5 of 187 confirmed commits of another program were missing after a move with no fault.

**Cause.** Only the archive shows a promotion's fence at once, and a plain commit did not wait for it.

**A wrong fix.** At first every commit waited for the archive while a standby was listed. None was then confirmed in an outage of the bucket, which broke P4, and the promise and its check were narrowed to fit. That was never released.

**Fix.** The promotion writes `_keelson/log/move`, which its present rights allow. The leader reads it twice a second while a standby is listed, and its ticks repeat it. From the first such tick, commits wait. The promotion fences only once it has replayed that tick, and claims every commit only if the state at the stopper still has it.
A tick that takes the announcement back counts only once it is archived. Otherwise a new leader, or the removal of the standby, could make commits plain again behind the fence.

To take the fenced writers' logs lost: it needs a word from enough writers that each has stopped confirming, and a replay beyond the stopper.

**Limits.** The simulator showed writers that have lost the bucket while the promotion has it. They go on with plain commits, as P4 demands, and the archive stands still as if they had stopped. So the promotion also asks them, and refuses if one is saving. If none answers, it claims no plain commit.
Below level 8 no tick has the field. The leader still lets commits wait once it has read the announcement, and the promotion gives it 3 s, but claims nothing.

**Cost.** Two requests a second beside a standby. A move begins its fence up to a second later, or up to 5 s later if the old writers have stopped. The pause in writes is the same. A promotion that is broken off leaves commits waiting for 2 minutes.

**Test.** `TestPlainCommitsGoOnBesideAStandbyWhileTheArchiveIsDown`, `TestNoCommitIsPlainOnceAMoveIsAnnounced` and its neighbours, and `TestAMoveFencesNoWritersThatRunAndHaveNotTakenUpItsAnnouncement`. `TestStandbys` demands every confirmed change of a promotion that claims them, and that claim beside writers that have their bucket, and chaos judges P4 beside a standby again.
