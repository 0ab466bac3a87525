# A check that waited for memory stopped the rollups of other tables

**Found** by a tester (a model), as `waiting-check-stalls-the-rollups-of-other-tables`.

**How it showed.** On a writer of 256 MiB with one wide table, the rollup of a tiny table landed nothing for 50 s. `status` said that nothing needed a person.

**Cause.** A task that lacks memory closes the commons to later ones, so that it is not starved. The check of a merge did so for as long as the wide rollup ran, and that rollup had also used up what the rollups' part keeps.

**Fix.** Small jobs together may always have a quarter of their part, or what it keeps if that is less. A waiter never counts on that memory. A job that has waited 10 s behind other work now shows as `overloaded`.

**What failed first.** Letting small jobs pass the waiters, but only into free room, still left a stall of 25 s. [Footers that nothing counted](wide-footers-are-parsed-whole.md) had shrunk the room below what the wide rollup already held.

**Cost.** While the room shrinks, small jobs may pass it by their share. A large job still waits for another, and a merge's check may wait until its claim runs out.

**Tests.** `TestAWaitingCheckHoldsUpNoSmallRollup` and `TestARollupThatWaitsForACheckHoldsUpNoSmallOneAndIsReported`.
