# A starved leader waited on a clock that stood still

**Found** by a developer (a model), in the simulator.

**How it showed.** All writers were paused for 0.3 s at a time, nine tenths of the time, and the leader's entries did not get out. Nothing was saved for up to 15.9 s in 16 seeds.

**Cause.** The leader waited 1.5 s to be sure, and then 0.5 s for its successor. Both were counted without its pauses.

**Fix.** The first 0.2 s of each pause counts toward both. The worst of those seeds is now 6.0 s. [The other shares that were tried](../last-stalls.md#a-starved-leader) were not measured again.

**Cost.** None was seen. With pauses of a second a round trip is longer than the promise allows for, and such a stall can still pass 10 s.

**Test.** `TestAStarvedLeaderThatSavesNothingGivesWayInTime`, in 20 seeds. It was an expected failure.
