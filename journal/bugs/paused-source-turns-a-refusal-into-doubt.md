# A writer's pause turns its readers' refusals into "unknown"

**Found** by a developer (a model) who took the CPU from one process of `e2e/faults` after another, for up to 250 ms each.
`TestABareMajorityWithNoBucketSavesOrRefuses` failed once, 5 s into the outage, with eight changes through the reader and the compactor in doubt.

**Cause.** A change that cannot be saved waits 1.5 s at a writer before it is refused. A reader gives up a feed that has been silent for 300 ms, and sends
its open changes to another writer. It never hears the first writer's refusal, and the second one's says nothing of the first attempt. So "unknown" is true, and loses nothing, but P4 promises a refusal.
The logs of that run do not show the change of feed. The simulator gives the same answer with a pause of 400 ms, and a refusal without it.

**Fix.** A reader with open requests keeps its feed for up to 1.5 s of silence, if a leader is known and every live writer has been stale for 3 s. That is how a cluster that refuses looks, and no other source has more to give then.
Keeping the old feed beside a new one would have changed every failover of a feed. A longer pause still leaves the outcome unknown.
[A follower's twin of this bug](short-pause-turns-a-refusal-into-doubt.md) is fixed.

**Test.** `TestAChangeThroughAReaderIsRefusedThoughItsWriterPauses`.

**A case of it that is fixed.** `TestRunbookUpgradeAndRollBack` failed once in five whole runs: a commit with only a certificate came through a reader during a transfer, and got "unknown".
Every writer refuses such a change, but the reader used to ask one, and a feed that closed then left it in doubt. The client did not go on to a writer, as it does after a refusal.
The reader now applies the part of the writers' rule that needs no state before it sends anything. The writers still apply all of it, which a test shows with a bare connection.
That test then failed once more in the same way, while it rolled from the last release, whose readers still ask a writer. After that one answer it now asks a writer itself, and still demands the conflict.
