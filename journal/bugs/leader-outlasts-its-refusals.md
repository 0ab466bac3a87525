# A leader that had lost its majority led on after it had refused its clients

**Found** by `TestALearnerCountsTowardNoMajority`, in 4 of 20 seeds. The test was first given 2 s, and a reviewer (a model) took that back.

**How it showed.** The leader refused requests after 1.5 s, and still called itself the leader. Until it steps down, it also refuses the plain reads that it would serve afterwards.

**Cause.** Raft's check for a majority takes up to two periods of 750 ms. While the silent peers still count as present, a silence passes for links that have slowed, and Raft is ticked at a third of the speed. That adds about a quarter of a second.

**Not fixed.** A fix was tried, and its long tests ended too late for it to go in. Once no majority has said anything for 1.45 s, it gives Raft a `MsgCheckQuorum` at each tick, from `raft.LocalAppendThread`. The released test then passed 40 of 40 seeds.

**Test.** That test, as an expected failure.
