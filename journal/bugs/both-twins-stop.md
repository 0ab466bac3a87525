# Both processes on copies of a directory stopped

**Found** by CI, twice, on a machine with a load of over 100: `TestOfTwoProcessesOnCopiesOneEndsAndTheOtherSaves` saved nothing through the process that should have been left. 96 runs on two crowded cores had not shown it.

**Cause,** inferred from the second log. The first process stalled for over half a second, so the leader took the second for that id, while the third writer stayed with the first. Each objected to the one that it did not hear, and after 3 s both stopped. The promise is that one does.

**Fix.** A process that the leader hears takes no other writer's objection. The leader hears one at a time, so the other stops.

**Cost.** While the other process reaches a follower and not the leader, neither stops. They count as one lost disk until it does.

**Test.** `TestTheProcessThatTheLeaderHearsOutlastsAnotherVotersObjection`.
