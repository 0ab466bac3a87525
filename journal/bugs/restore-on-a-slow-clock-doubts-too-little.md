# A restore on a slow clock doubted too little

**Found** by a tester (a model), by reading the code. The test below then showed it.

**How it showed.** The window of a lost point was called whole.

**Cause.** Doubts ended at the start of the epoch, which goes by the earlier of the machine's clock and the bucket's.

**Fix.** They go on to the bucket's time.

**Cost.** None.

**Test.** `TestARestoreOnASlowClockDoubtsUpToTheBucketsTime`.
