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
| Two writers ranked each other by old pulses, both stood, and a bare majority split its votes, up to four times in a row (37 s) | Whoever grants a pre-vote waits for that candidate. Of two that have stood, the higher id gives way |
| A voter whose log lagged refused the first append, which cost a round trip and often a sync | The append begins where that voter's pulse says that its log ends |
| A segment that filled during the election was sealed first, which is one more sync | A vote and a term's first entries go into the full segment, up to twice its size |
| One sync of twice the usual length made a voter dead for a moment, and all changes in the first append were answered "unknown" | What has been sent is given up only after 300 ms with no majority |

**Left.** The silence, the pre-vote, the vote and the first append take 4.5 round trips and two syncs, and no less. That is 8.8 s here. Before the fifth and sixth rows the case took 9.0 to 12.4 s, and with them 9.1 to 9.4 s in four runs.
Without the last two, 3 of 30 seeds missed the 10 s at syncs of 1.2 s. With the first of them the worst of 60 took 8.9 s, and at 1.5 s 4 of 60 still missed. With both, the worst of 100 takes 9.9 s there, which is the floor.
On disks that are slower yet the floor itself is over 10 s, so the promises state that bound: `TestAFailoverAmongDisksThatTakeSecondsTakesOnlyItsRoundTripsAndSyncs`.
A vote that is cast on the pulses' word that a majority has no leader would save a round trip. It is a second way to elect, and was not built.

**Tests.** `TestAFailoverAmongSlowDisksOnLongLinksKeepsThePromise`, `TestAFailoverAmongStillSlowerDisksKeepsThePromise`, `TestAFailoverAmongSlowDisksNeedsNoLuck`, `TestAnElectionWaitsForNoSeal`, `TestWritersThatDisagreeOnLongLinksSplitNoVote`, `TestAVoterWhoseLogLagsRefusesNoFirstAppend`.
