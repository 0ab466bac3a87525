# A cluster that a restore had ended called its reads linearizable

Found by a tester (a model) of the core: `ended-cluster-calls-its-reads-linearizable`.

**How it showed.** After a restore onto new machines, the old ones booted with no way to the bucket. They refused changes, but answered linearizable reads, with a staleness of 1 ms, that lacked the new cluster's files.

**Cause.** [The doubt of the epoch](ended-cluster-returns.md) held back only changes and orders.

**Fix.** A round of reads that ends in that doubt refuses its reads, and bounds no staleness, so readers get no bound either. Writers still need to know how far each is behind its leader, to choose a successor and to be ready.
The replica keeps that apart, as its lag.

**Cost.** Wherever that doubt stops changes it now stops linearizable reads too, and watches end after 30 s of it.

**Tests.** `TestAnEndedClusterWithNoBucketConfirmsNoCommit`, `TestWritersThatStoodStillForAsLongAsARestoreWatchesWaitForTheBucket`, `TestALeaderThatWakesAmongRestartedWritersConfirmsNoReadBeforeTheirPulses`. Two tests demanded the very read that is wrong here.
`TestWritersThatStartedWithoutTheBucketTakeOrdersOnceItIsBack` now demands a refusal and an unknown staleness. `TestAReaderThatHoldsLostChangesConfirmsNoRead` now has its outage before the writers restart, and still fails without either guard of the reader.
