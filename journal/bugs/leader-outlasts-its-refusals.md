# A leader that had lost its majority led on after it had refused its clients

**Found** by `TestALearnerCountsTowardNoMajority`, in 4 of 20 seeds. The test was first given 2 s, and a reviewer (a model) took that back.

**How it showed.** The leader refused requests after 1.5 s, and still called itself the leader. Until it steps down, it also refuses the plain reads that it would serve afterwards.

**Cause.** Raft's check for a majority takes up to two periods of 750 ms. While the silent peers still count as present, a silence passes for links that have slowed, and Raft is ticked at a third of the speed. That adds about a quarter of a second.

**Fix.** Once no majority has said anything for 1.45 s, the check is made at each tick. It is Raft's own check, and to step down is always safe.
A second model reviewed that. Pulses count as words, so only a silence is affected, and no follower waits over 1.5 s for a silent leader either.

**Cost.** A silence of a majority that lasts between 1.45 and 1.8 s now always ends the term. It used to end it in most cases.

**Test.** That test, with its released check, in 40 seeds.
