# A leader wrote over the only trace of a loss

**Found** by a model's search with the simulator.

**How it showed.** Every writer came back old while the bucket was down. When it returned, a bare majority wrote the ledger before anybody had read the records, and the cluster never halted.

**Cause.** Only the one read of the records was compared with the log. A write that lost, or a later read, showed the ledger too, and was used only for its ETag.

**Fix.** Every sight of the ledger raises the floor for votes, and one from before the records were read is compared with the log.

**Cost.** None.

**Test.** `TestALeaderDoesNotWriteOverTheOnlyTraceOfALoss`. The set-up of `TestTheOnlyCopyOfASavedChangeIsNotOverwritten` now hides the ledger, which would prevent its loss.
