# Five scripts miss their bounds in rare seeds

The simulator found three in the scripts of the lead, after one more chore of the leader (`awaitVersions`) had changed what each seed draws.

| Script | Shift | Miss | Other shifts that fail, at ad291e16 and now |
|---|---|---|---|
| `TestAFailoverAmongDisksThatTakeSecondsTakesOnlyItsRoundTripsAndSyncs` | 6000 | Nothing is saved for 14.8 s, where 13.5 are allowed | 2 and 4 of 100 |
| `TestTheNextSuccessorStandsWhenTheFirstIsLostToo` | 15000 | A change takes 50.75 ms, where 50 are allowed | 0 and 0 of 100 |
| `TestABucketThatIsFlakyForAllMovesNothing` | 16000 | One new term in two minutes | 0 and 0 of 60 |

They were first marked as expected failures. Each was then traced in the commit that drew it, and no seed of the lead's scripts is marked now.

| Miss | Cause | Fix | Test |
|---|---|---|---|
| 14.8 s | The first changes were saved after 10.6 s. But one sync had taken over twice the usual time, so its voter passed for dead, and 300 ms later the leader called them all unknown. | What has been sent is given one usual sync more. | `TestOneLongSyncLeavesNoChangeInDoubt` |
| 50.75 ms | The new leader waited 20 ms for a strong quorum, before it turned to the ledger. The writer that it waited for had lost power with the old leader, and still passed for live. | It waits only for voters that it has heard since that leader was lost. | `TestANewLeaderWaitsForNoVoterThatWasLostWithTheLast` |
| One term | Every call of the leader failed for 1.26 s, while a follower with one earlier failure got through each time. Twelve calls do that once in 70 times. | Such a follower needs 16, which is once in 300, and the leader's failures must last 0.4 s longer too. A real handover to it is that much later. | `TestAWriterWhoseRequestHasFailedSeldomGetsThroughByLuck` |

The third can only be made rarer. Such a run cannot be told from a leader that alone has lost the bucket, which must give way within 5 s.

Two scripts of maintenance miss as well, which were marked until [a later change redrew their seeds](rollup-is-late-among-throttled-writers.md). `TestThrottlingDoesNotMultiplyTheRequests` makes 436 requests at shift 13000, where 430 are allowed, and `TestABucketThatFailsMostRequestsOfAllMovesNothing` costs a term at shift 15000.
Neither was traced, and it is not known which change drew them. The first has no subtests, so at that one shift its other five combinations go unchecked.
