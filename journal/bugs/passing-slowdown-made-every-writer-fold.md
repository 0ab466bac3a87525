# A passing slowdown made every writer fold

**Found** by a model that traced a collapse, with the case `passing-slowdown-makes-every-writer-fold`.

**How it showed.** After 20 s of busy loops all five writers folded, and the same load cost 1.43 times the reads for five minutes.

**Cause.** Strain and silence shuffled the ranks, and a second in a high rank made an heir. Followers also kept each landed fold for a minute, though only a leader revises.

**Fix.** A writer that ranks high only by the others' trouble waits a minute. A writer with no sums ranks nearly as low as a sick one, so an election prefers a warm one and a former leader keeps its place.
A spare heir stops after 10 s, and a follower ends a fold when its window lands. The case now gives 1.01 times the reads.

**Wrong guess.** At first only strain was left out of the calm ranking. One run then still ended with four writers that folded, at 1.33 times the reads. That run was not traced.
Silence and a lead that moves to a cold writer are the two other ways to a fourth, and both were closed together.

**Cost.** An heir that dies is replaced after a minute, in place of a second. The loss of any minority still leaves a warm writer.
After a failover, a point that overwrites another in the last window has that read from the bucket. A warm writer with a strain of up to 0.75 goes before a cold one with none.

**Tests.** `TestAPassingSlowdownLeavesNoMoreHeirs`, `TestAnElectionPrefersAWarmWriterUnlessThatIsSick`, `TestAThirdWarmFollowerSoonStopsFolding`.
