# Four large jobs that hung held up their kind for ten minutes

**Found** by a developer (a model), in the journal and then in fake time.

**How it showed.** The executor hung on four tables with large windows. No other table was rolled up until those calls were abandoned, and their next attempts did the same.

**Cause.** A table's first job may use all of its kind's pool, and a call has ten minutes.

**Fix.** While another table waits for room, a call that has stalled for 30 s is given up. Its table's jobs then have the full ten minutes, but all such tables share half of the pool,
until one of their jobs lands within 30 s.

**A wrong guess.** Ending such calls sooner had been rejected, since a slow and silent executor would then never land one. That holds only if every attempt is ended.

**Cost.** Under a backlog, such an executor loses one attempt for each table and term, and runs two large jobs at a time. One that ignores its context keeps its memory from 30 s on, within the same bound of 64 calls.

**Tests.** `TestFourLargeJobsThatHangHoldUpNoOtherTable`. `TestLargeJobsThatAreSlowAndSilentAllLand` guards the cost.
