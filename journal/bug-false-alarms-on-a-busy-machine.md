# Tests raised false alarms on a busy machine

**Found** by CI at a load of over 100, and by a developer (a model) who ran the tests on overloaded cores. In each case the test or the record was wrong, and the product was right.

| How it showed | Cause | Fix |
|---|---|---|
| P3: a new leader "wrote for term 0" | Its first swap of the head was stored at once and answered after 1.7 s. The leader had read it back and gone on, but the record ended the gate only at the answer. | A gate ends when it is answered or first read. That also begins the fence of older terms sooner. `TestAGateEndsOnceItIsAnsweredOrRead` |
| `TestCountsHoldIfACompactorDiesAfterItsUpload`: "the second compactor did not take over" | A copy of the killed compactor's upload reached the proxy 2 s after its death, and was taken for the successor's. | The test waits for the second compactor's own upload. |
| `TestTransferMovesTheLeadOnlyToAWriter`, 2 runs in 180 | The transfer succeeded, and a starved process then lost that term. The test looked at the last term. | It looks at the term that the answer names. `TestTheLeadStaysWhereATransferHasPutIt` checks in the simulator that the term lasts. |
| `TestAnEarlyCopyOfTheFounderMakesNoSecondFirstState`, 2 runs in 8 | It polled for a message that lasts a few milliseconds, since [a sole writer uses the ledger](bug-sole-writer-runs-twice.md). | It waits for the state in which the writer stays, so it also looks later for a second first state. |
