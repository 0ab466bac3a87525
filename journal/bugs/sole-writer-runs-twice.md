# Two copies of a sole writer both led

**Found** at e50b777 by a tester (a model): `two-copies-of-a-sole-writer`.

**How it showed.** A sole writer's directory was copied, and both were started. Both saved changes. One then halted, and went on labeling its catalog
`linearizable` while it lacked hundreds of them.

**Cause.** Only peers noticed a second process, and a sole writer has none. It took a refused write of its witness for an earlier attempt of its own.
Reads ignored a halt.

**Fix.** A sole writer's witness is a lease (`discovery.Tenure`). A process takes part only once it has written it, and stops when another has. One that starts at another
address, or with less than was witnessed, first watches it for 2.5 s, and stops if it keeps changing. So the one that is serving goes on.
A halted cluster labels every read with an unknown staleness, and refuses a linearizable listing or query. It can still be backed up and audited.

| Not chosen at first | Why |
|---|---|
| Win each term in the ledger | The first process goes on saving until it looks, and that is what loses changes. |
| Write the ledger for each change | Safe, but five saves a second, and none without the bucket. |
| Always wait for the lease | Every restart would take 3 s. |

**Cost.** A sole writer that has moved is ready 3 s later, and a restarted one must be able to write to the bucket.

**A second fix.** The address was a guess at "the same writer", so a copy that started under it within a second took the lease. The witness now names the directory's lock file by the machine's boot, its device and its inode.
A process that holds that very lock knows the last one to be gone, and any other waits. That costs 3 s after a reboot, an upgrade or a remount, and at each start off Linux.

That left a copy that starts while the original is frozen or has no bucket. It takes the lease, and what the original saved until its next write of the witness was on its disk alone: 217 of 376 changes, in one run on processes.

**A third fix.** The original cannot tell a bucket that is down from one in which a copy has taken over, and the copy cannot tell a dead original from one that is cut off. A lease that lapses would still strand its last seconds.
So a sole writer is now a bare majority like any other: each save and each term is in the ledger, and each confirmed read looks at it. The same run then lost nothing. The lease stays, since it is what makes one of the two stop.

An earlier try dropped the exception whole, and `TestAnEarlyCopyOfTheFounderMakesNoSecondFirstState` timed out. A founder keeps it until the cluster has formed, as it takes no change before. And the ledger's pace
would have made each save wait up to 200 ms, so a sole writer has none.

**Its cost.** With the bucket down a sole writer refuses changes and linearizable reads. Each takes a trip to the bucket: a commit took 5.6 ms on a local one, and 2.2 ms before.
An idle one makes 5 writes and 20 reads a second, and made 1.3 and 1.7.

**Tests.** `TestACopyOfASoleWriterThatIsCutOffFromTheBucketCostsNoChange`, in place of a test which asked that the copy never take the lease, and so that no dead writer be moved.
`TestOnlyOneProcessOfASoleWriterHoldsItsWitness`, `TestACopyOfASoleWriterThatStartsAtItsAddressJustAfterItDoesNotTakePart`, `TestACopyOfAFileIsLocatedElsewhere`, `TestOfTwoCopiesOfASoleWriterOneEnds`, `TestAHaltedClusterCallsNoReadFresh`.
