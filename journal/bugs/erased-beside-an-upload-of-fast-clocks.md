# A delete was `erased` beside an upload of clocks that had been fast

**Found** by a tester (a model): `erased-while-an-upload-of-fast-clocks-stays`.

**How it showed.** A writer and its store ran ten minutes fast for a moment, in which a write was uploaded and never saved. The clock was put right, and the turbine was deleted. The delete was `erased`, and the upload stayed.

**Cause.** A delete waits for the uploads that are dated before it finished. This one was dated later, by its id and by the store.

**Fix.**
- The log remembers the latest time from which the writers' clocks have been set back, and a delete waits for the uploads up to that.
  [The pass that finds none dated ahead](delete-finished-under-fast-clocks.md) frees the delete, and now forgets that time too.
- An upload that is far ahead by both dates has [its id spent](postdated-orphan-blocks-erasures.md), and goes with the next pass. Until then a pass vouches for no more than the last did.
- A twin: the store's date counted only once it had passed the horizon. So a copy that was made during the grace, under an id a few minutes ahead, held up nothing. The earlier date now always counts.

**Rejected.** The second rule alone. If the sweep next looks when the upload's date is near, it cannot tell that upload from a new one.

**Cost.** Level 4; at level 3 only the wait of the second rule, and the third. The first deletes after clocks are set back take one more pass, or up to 5 minutes more. A slow clock in the store can delay an erasure by its error.

**Tests.** `TestADeleteWaitsForAnUploadOfClocksThatWereFastBeforeIt`, `TestADeleteWaitsForAnUploadThatAClientAndTheStoreDatedAhead`, `TestADeleteWaitsForACopyWhoseIDIsALittleAhead`.
