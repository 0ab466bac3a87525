# A failover among slow disks on long links took over 10 s

**Found** by the simulator, and at e50b777 on real processes by a tester (a model): `slow-disks-and-a-faulty-minority`.

**How it showed.** With syncs of 1.7 s, a round trip of 1.2 s, and two of five writers frozen, nothing was saved for 12 to 14 s.

**Causes.** Steps ran in series that need not.

| What waited | Now |
|---|---|
| Nobody stood, or answered a pre-vote, while its disk was writing. A slow disk always is | A pre-vote promises nothing, and passes a write that takes its usual time |
| A candidate gave its voters' disks 1.2 s, and then stood again | It gives them three of its own syncs and a round trip |
| On long links the term's empty entry went alone, and changes a round trip and a sync later | Up to 8 KiB go with it |
| The leader synced that entry apart from the rest, and a bare majority took it alone to the ledger | They are one write, and the ledger waits 15 ms for more than the empty entry |

**Left.** The silence, the pre-vote, the vote and the first append take 4.5 round trips and two syncs, and no less. That is 8.8 s here, so there is little room for bad luck, and **the bug is not closed**: four runs of the case took 9.0, 10.0, 10.7 and 12.4 s.
A voter whose log lags refuses the first append, which costs a round trip and may cost a sync.

**Test.** `TestAFailoverAmongSlowDisksOnLongLinksKeepsThePromise`.
