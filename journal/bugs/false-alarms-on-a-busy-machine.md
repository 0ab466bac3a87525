# Tests raised false alarms on a busy machine

**Found** by CI at a load of over 100, and by a developer (a model) who ran the tests on overloaded cores. In each case the test or the record was wrong, and the product was right.

| How it showed | Cause | Fix |
|---|---|---|
| P3: a new leader "wrote for term 0" | Its first swap of the head was stored at once and answered after 1.7 s. The leader had read it back and gone on, but the record ended the gate only at the answer. | A gate ends when it is answered or first read. That also begins the fence of older terms sooner. `TestAGateEndsOnceItIsAnsweredOrRead` |
| `TestCountsHoldIfACompactorDiesAfterItsUpload`: "the second compactor did not take over" | A copy of the killed compactor's upload reached the proxy 2 s after its death, and was taken for the successor's. | The test waits for the second compactor's own upload. |
| `TestTransferMovesTheLeadOnlyToAWriter`, 2 runs in 180 | The transfer succeeded, and a starved process then lost that term. The test looked at the last term. | It looks at the term that the answer names. `TestTheLeadStaysWhereATransferHasPutIt` checks in the simulator that the term lasts. |
| `TestAnEarlyCopyOfTheFounderMakesNoSecondFirstState`, 2 runs in 8 | It polled for a message that lasts a few milliseconds, since [a sole writer uses the ledger](sole-writer-runs-twice.md). | It waits for the state in which the writer stays, so it also looks later for a second first state. |
| Two tests in `e2e` got 429, "this writer is overloaded" | A writer that is short of CPU sheds ingest, and the tests took that for their write's answer. | Their clients send a write that was shed again, as the 429 asks. |
| `TestADirectoryServesOnlyItsRoleAndCluster`: P2, two leaders of one term | The bucket took seconds to answer. Meanwhile the writer on another cluster's directory gave that cluster's status, with its id, and the record took it for this one's. | That start listens on another port. |
| `TestBusyConnectionsHaveHalfOfTheOpenFilesAndLeaveSomeForChanges`: not all were admitted, in 21 of 24 crowded batches of 60 runs | It opened 14 connections at once, under a limit that lets 8 wait. If the listener ran ahead of the handlers, the node rightly closed some. | It waits for each to be admitted. All 24 batches pass. |
| `TestACopyFromBeforeTheDirectoryJoinedIsReplaced` waited in vain | A starved leader had handed over to the writer just before that stopped. The next leader had seen it acknowledge nothing, so the old copy caught up as after any restart. A forced transfer showed that in 6 runs of 6. | If the others have moved the lead, the writer catches up and gets the old copy again. It must still be replaced in the end. The first mend excused any new term, and passed a planted writer that raised the term in silence; this one fails it. Looking for a term with no leader did not tell them apart, but the reason `step-down` does. |
| `TestAReaderCannotProposeALeadersCommand` got "the outcome is unknown", with the denial as its cause | The reader had sent it twice, and a refusal says nothing of an earlier attempt. | It asks again after an unknown outcome, and fails on any other answer but the denial. |
| `TestConformanceOfSeaweedFS` found a probe's objects left behind, in 3 crowded runs of 6 | A probe gives its deletes one second, and leaves the rest to a later probe. | The test's probes have no such limit, and must still leave nothing. |
| `TestOneWrongValueInARealClusterVoidsTheRun` found no wrong answer, in 2 crowded runs of 6 | It spoiled one request to one writer. If that is shed with 429, the next writer gets the right lines. Crowded runs showed such sheds, and a planted one fails the old test every time. | It spoils each copy of that one write, to any writer. |

**Not changed.** With the test's own process stalled for 2 s, `TestOneBadLinkCausesNoElection` lost a term because the leader's only other follower was silent for over 750 ms, and
`TestSlowDisksOnEveryWriterShedNoIngest` lost 5 writes of 31. With over two clusters to a core beside four busy threads, `TestTheLeadStaysPutWhenEveryWriterIsSick` saw the lead move as `sick: cpu` in 10 runs of 30.
Two clusters on two cores of a busy machine did the same once each to `TestOneBadLinkCausesNoElection` and `TestRestartingAFollowerCostsNoTerm`.
Those are faults that the tests do not mean to inject. With one cluster to a core, which is what CI has, its case of slow disks passed 16 runs of 16.
