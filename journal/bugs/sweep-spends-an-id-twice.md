# The sweep spends an id twice, and no snapshot can be loaded

**Found** by the simulator, in the fourteenth seed that restored a copy of the bucket at random instants. The fourth release has it too.

**How it showed.** The restore succeeded, and its first state was then refused as damaged. So would every snapshot and checkpoint have been, until the id had passed the horizon.

**Cause.** The sweep spends the id of an object from a fast clock, so that no commit can name it. The state inserted that id without looking, into a map that trusts its caller to know that a key is absent.
Here the clocks had leapt, and a commit used the id between the sweep's look and its landing. Two objects with one id do the same. Only loading checks for a key that is there twice, and no other seed loaded a state at that moment.

**Fix.** An id that is used is not spent again. That holds at level 4 too: the entry has the same result, and the old state could not be stored.

**Test.** `TestAnIDThatTheSweepSpendsTwiceLeavesTheSnapshotReadable`.
