# Wide writes shared the upload slots, and all ran out of time

**Found** by a tester (a model). It came with [the bound on uploads](bug-uploads-use-up-the-open-files.md).

**How it showed.** A writer could open 1,024 files, and an upload took 0.5 s. Six agents each wrote to 1,000 tables, and retried. None of 18 writes was saved in 75 s. Two agents were served in full.

**Cause.** Slots went to single uploads in turn, so each flush got an equal share, and all passed their 15 s together. A retry starts from nothing. A flush also took its wait for a slot for the bucket's pace, and so asked for more slots.

**Weighed.** Slots by earliest deadline need no new interface. But under lasting overload each flush then begins just before its end, and again none finishes.

**Fix.** A flush first takes as many uploads as it will make at once, in the order of arrival. After 5 s without a turn it is refused with 429, and has uploaded nothing. The engine learns the bound from `keelson.UploadsAtOnce`, as it may use only the public API.

**Cost.** Under a low limit on open files, a small write can wait behind a wide one. The usual limit of 65,536 allows 32 of the widest flushes at once.

**Test.** `TestWideWritesTakeTurnsAtFewUploadsOrAreRefusedEarly`.
