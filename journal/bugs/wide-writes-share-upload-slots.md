# Wide writes shared the upload slots, and all ran out of time

**Found** by a tester (a model). It came with [the bound on uploads](uploads-use-up-the-open-files.md).

**How it showed.** A writer could open 1,024 files, and an upload took 0.5 s. Six agents each wrote to 1,000 tables, and retried. None of 18 writes was saved in 75 s. Two agents were served in full.

**Cause.** Slots went to single uploads in turn, so each flush got an equal share, and all passed their 15 s together. A retry starts from nothing. A flush also took its wait for a slot for the bucket's pace, and so asked for more slots.

**Weighed.** Slots by earliest deadline need no new interface. But under lasting overload each flush then begins just before its end, and again none finishes.

**Fix.** The workers of a wide flush queue for turns together, and each keeps its own until the flush has no file left to begin. So the oldest flush is served first. After 5 s without a first turn it is refused with 429, and has uploaded nothing.
The engine learns the bound from `keelson.UploadsAtOnce`, as it may use only the public API.

**Wrong guess.** At first every flush took all of its turns at once, and gave them back at its end. A second tester showed that four flushes with one hung upload each then stopped all ingest, and that one-point writes got 429 behind wide ones.

**Cost.** Under a low limit on open files, wide writes that could have shared the uploads may get 429.

**Tests.** `TestWideWritesTakeTurnsAtFewUploadsOrAreRefusedEarly` and `TestAnUploadThatHangsHoldsOnlyItsOwnTurn`.
