# At level 5, an outage still used up the time for an undo

**Found** by the model that fixed it for level 6.

**How it showed.** An undo that was asked for after the outage was too late.

**Cause.** A tick of level 5 cannot say that the bucket is down.

**Fix.** While the bucket is down and an order is within its grace, the leader's ticks show no elapsed time. Every build applies those alike. That also stops the id horizon, so it ends once destructive time is an hour behind. The clock then catches up as it does after an election.

A tester (a model) found two gaps in the first form. It judged the grace by destructive time, which catches up at double speed, so a second outage counted. And the watch for failing reads ended at the printed time. Both now go by the countdown.

The limit of an hour was a guess at the ids, and few changes are made without the bucket. Time now stays stopped beyond the hour while the writers remember under a million.

Under a leader of `13e2537` the grace still runs. A newer follower could hold an undo's lease through the outage, but that release's own undo would wait behind that lease and then come too late. Nothing was built for that.

**Cost.** Retention and the forgetting of ids are late by the outage, for as long again. Level 5 does not record an order's destructive time, so `history` ends its offer at the printed time although the undo still works.

**Test.** `TestTheGraceStandsStillAtLevel5`, `TestASecondOutageDoesNotUseUpTheGraceAtLevel5`, `TestTimeStaysStoppedThroughALongOutageAtLevel5`.

**Since.** Levels 4 and 5 are [no longer served](../levels.md#level-7-and-serving-one-old-level), so what is said here of serving them has gone, with its tests.
