# A writer that woke to old pre-votes ended a sound leader's term

**Found** by a developer (a model), by reading and then in the simulator, while tracing a tester's report that a starved writer had twice ended its successor's term.
On real processes, 14 rounds of starvation and pauses ended none, at e50b777 or later. So the report may have had another cause.

**Cause.** A writer asked for pre-votes, and was paused before it read the grants. Its peers had a leader again when it woke. It raised its term all the same, which cost an election.

**Fix.** Pre-votes are counted after the clock is read. A candidate that finds a pause of over 100 ms and four round trips gives way for 20 ms, as it does to a rival, and so hears any leader first.

**Cost.** With no leader, it has to ask again. That happens once for each vote at most.

**Test.** `TestAWriterThatWakesToOldPreVotesEndsNoTerm`.
