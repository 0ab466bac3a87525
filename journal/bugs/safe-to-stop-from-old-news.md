# `safe-to-stop` answered from news that was older than the question

**Found** by a tester (a model) of disks and membership, on real processes.

**How it showed.** One of three writers had exited, and a second was called safe to stop. It took two questions to a reader within 250 ms, as a script asks them, or one to a writer that was just waking from a pause.

**Cause.** A reader reused a writer's verdict for 250 ms. A writer took the reports from before its pause for current.

**Fix.** A reader shares only news that it asked for after the question came. A node whose own state is over a second stale calls no live voter safe to stop. Nor does a halted cluster, which saves nothing.

**Cost.** A reader whose status is polled asks a writer up to 40 times a second, where it was 4.

**Left.** No answer can know of a writer that has frozen a moment ago.

**Test.** `TestALearnerPassesOnTheLeadersNews`, which no longer sleeps until the news has aged, `TestAWriterWhoseNewsIsOldCallsNoLiveVoterSafeToStop` and `TestNoLiveVoterOfAHaltedClusterIsSafeToStop`.
