# The check of a new store came after the election

**Found** by CI: `TestWritersThatMoveToASlowBucketSaveInTime` passed its ceiling of ten calls.

**How it showed.** At 2 s a call, the first save after a move took 16 to 21 s. It had taken 11 to 14.

**Cause.** The fix that keeps writers from recording a move to an unfit store began its probe only once a leader had been elected. The first such failure was wrongly put down to a crowded machine.

**Fix.** The probe begins at the start, beside the election.

**Cost.** None.

**Test.** That test, and `TestWritersThatMoveToARatherSlowBucketSaveWithinTenCalls`.
