# A trim of the archive held 300 MB that nobody was charged for

**Found** by a tester (a model), in the heap of a leader during the expiry of 3 million files.

**How it showed.** The leader refused commits for want of memory. Its open jobs were the larger cause.

**Cause.** 64 segments were read ahead, whatever their size.

**Fix.** Only as many are as fit in 32 MiB, by the size of the last. A step from small segments to large ones can still fetch 64 of them once.

**Cost.** A restore or an undo reads large segments with fewer requests at once. That was not measured.

**Test.** `TestLargeSegmentsAreNotReadFarAhead`.
