# Two copies of a sole writer both led

**Found** at e50b777 by a tester (a model): `two-copies-of-a-sole-writer`.

**How it showed.** A sole writer's directory was copied, and both were started. Both saved changes. One then halted, and went on labeling its catalog
`linearizable` while it lacked hundreds of them.

**Cause.** Only peers noticed a second process, and a sole writer has none. It took a refused write of its witness for an earlier attempt of its own.
Reads ignored a halt.

**Fix.** A sole writer's witness is a lease (`discovery.Tenure`). A process takes part only once it has written it, and stops when another has. One that starts at another
address, or with less than was witnessed, first watches it for 2.5 s, and stops if it keeps changing. So the one that is serving goes on.
A halted cluster labels every read with an unknown staleness, and refuses a linearizable listing or query. It can still be backed up and audited.

| Not chosen | Why |
|---|---|
| Win each term in the ledger | The first process goes on saving until it looks, and that is what loses changes. |
| Write the ledger for each change | Safe, but five saves a second, and none without the bucket. |
| Always wait for the lease | Every restart would take 3 s. |

**Cost.** A sole writer that has moved is ready 3 s later, and a restarted one must be able to write to the bucket.

**A second fix.** The address was a guess at "the same writer", so a copy that started under it within a second took the lease. The witness now names the directory's lock file by the machine's boot, its device and its inode.
A process that holds that very lock knows the last one to be gone, and any other waits. That costs 3 s after a reboot, an upgrade or a remount, and at each start off Linux.

**What is left.** A copy that starts while the original is frozen or has no bucket takes the lease, and what the original saves until its next write of the witness is on its disk alone.

**Possible, and not chosen.** The original cannot tell a bucket that is down from one in which a copy has taken its lease, and the copy cannot tell a dead original from one that is cut off. So the original would have to save nothing
once its lease has run out. That stops every sole writer in every outage of the store, to guard against a second process that an operator must start by hand.

A lease that lapses would still strand the last second, which no witness names. A write of the ledger for every change was tried, by dropping the sole writer's exception from `trust.Quorums`. The tests of the embedded API and of the voter passed, and
`TestAnEarlyCopyOfTheFounderMakesNoSecondFirstState` timed out. Every save would wait up to 200 ms. It was not run on processes, nor against a copy, and is not in this build.

**Tests.** `TestOnlyOneProcessOfASoleWriterHoldsItsWitness`, `TestACopyOfASoleWriterThatStartsAtItsAddressJustAfterItDoesNotTakePart`, `TestACopyOfAFileIsLocatedElsewhere`, `TestOfTwoCopiesOfASoleWriterOneEnds`, `TestAHaltedClusterCallsNoReadFresh`.
