# A restored retention took rows that the lost history kept

**Found** by a tester (a model), as a suspicion. The third release has it too.

**How it showed.** A retention of 15 s was backed up, and then lengthened to a day. After a restore all 8 points expired, before anybody could have set it again.

**Cause.** A restore brought back the old policies, and they run as soon as a writer leads. The same went for a retention that had been cleared or paused, and for one that a later or paused rollup would have held.

**Fix.** The restore carries over, and names, the changes under which a table keeps more. It pauses a retention that lacks such a rollup. A change of policy leaves a receipt, so that no checkpoint need have it.
A prefix that is no longer to be swept needs nothing, since the sweep is held.

Pausing every retention was not chosen: a runbook that knows nothing of it would leave them paused for good.

**What is left.** A change that was saved while the bucket took no receipt, and that no checkpoint or survivor has, is lost like any other.

**Cost.** One request for each change of policy, of 2 s at most. A restore no longer undoes a longer retention.

**Test.** `TestARestoredRetentionTakesNoRowThatTheLostHistoryKept`, `TestAnUndoneDropHasItsRetention`. The model of points demands the same of every restore.
