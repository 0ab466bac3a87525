# Dead readers counted as working while the lead kept moving

**Found** at 27504143 by a tester (a model). Release `13e2537` has it too.

**How it showed.** Every reader and compactor was killed, and the leader was paused every 20 s. After a minute `readers_lost` and `compactors_lost` cleared, and `status` said that nothing needs a person.

**Cause.** A member is removed after 30 s of silence within one term, so short terms remove nobody. But each writer dropped a silent learner's report after a minute, and the status takes a missing report for no silence.

**Fix.** A writer keeps the report for as long as the learner is a member.

**Cost.** Such a dead member also keeps its place among the 2,000 of its host until a term has lasted 30 s.

**Two more of its kind** were fixed later.

- A writer that had restarted had no report of those that died earlier. It now reports them silent since it first missed them (`TestAWriterThatHasRestartedReportsADeadReaderSilent`).
- The same tester found the reverse. A join cancelled only a loss that was already recorded, which takes 30 s, so a quicker replacement under a new name cancelled nothing.
  Each writer now pairs a silent member with one later join of its role, and the leader records no loss for it (`TestAReaderThatIsReplacedAtOnceIsNotLost`). A leader that has restarted in those 30 s has not seen the join, and still records one (`TestAReaderThatIsReplacedAtOnceIsNotLostThoughTheLeaderRestarts`, which is expected to fail).

**Test.** `TestADeadReaderIsReportedSilentForAsLongAsItIsAMember`.
