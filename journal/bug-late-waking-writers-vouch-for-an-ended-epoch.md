# Writers that woke during a restore's watch vouched for the ended epoch

**Found** by a tester (a model), who read the rule that lets two peers vouch. The third release has it too, as it never doubts its epoch.

**How it showed.** Two of five writers hung, the others died, and the writers lost the bucket. The two woke 25 s into the restore's watch of 45 s. After the restore the other three started on their directories, and a commit was confirmed that the restored cluster lacks.

**Cause.** A writer doubts its epoch 40 s after it last applied an entry. One that wakes applies the entries that waited in its sockets, however old they are, and so begins those 40 s again. The restore's watch did not begin again.

**Fix.** It does now, when a writer that was silent first answers. That happens once for each address, so the watch still ends.

**Left.** A restore cannot see writers wake that it cannot reach. The root is in the writer, which should count from when the entry was saved. Two ways were weighed, and neither was built for lack of time to try it on slow links:
count an entry only if the leader has lately echoed this writer's clock, or count from the last entry but one that is seconds older. The log's own clock will not do, since a writer whose clock is ahead would doubt for good.

**Cost.** The watch takes up to 45 s longer for each writer that wakes in it.

**Test.** `TestAStillWitnessDoesNotShowThatAClusterHasStopped`. `TestWritersThatWakeUnseenDuringARestoreVouchForNoEpoch` is expected to fail.
