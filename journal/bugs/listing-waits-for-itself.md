# A paged reader's listing waited for its own memory, or behind reads that hung

**Found** by the simulator, and then by a developer (a model) in the code. [The bound on fetches](listings-fetch-without-a-bound.md) caused it, so no release has it.

**How it showed.** The simulator's smallest reader refused listings after 10 s, though a writer could have served them.

**Cause.** There were two. A trace of the simulator showed that the refused listings held nothing themselves: a step took one deposit for all of its attempts, and all steps stood in one line. So those that waited for the bucket kept out those that needed only a writer.
And a listing holds its batch while its caller uses it. One that began a second listing meanwhile waited for memory that it, and others like it, held.

**A wrong fix.** A floor of 4 MiB made the simulator pass, and changed nothing on a real reader, whose part is larger. It is gone.

**Fix.** Each attempt has its own memory, and gives it back when it fails. The bucket and each writer's turn have a line of their own, in which one attempt may always fetch. So an attempt waits only for fetches from the same place.

**Cost.** The part can be passed by the smallest batch of each listing that is under way. A listing that has stood in the bucket's line for a second asks a writer too, as it does when the bucket is slow.

**Tests.** `TestAListingWithinAnotherWaitsForNoMemoryThatItHoldsItself` and `TestReadsThatHangOnTheBucketHoldUpNoneThatAWriterCanServe` have the memory of the smallest real reader. Both fail with the floor.
