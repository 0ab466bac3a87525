# One term could be won twice

**Found** by a model's review of consensus: once by reading, and once by Spin when the leap of terms was modelled.

**How it showed.** In the simulator, two leaders sent entries in one term.

| Cause | Fix |
|---|---|
| Raft repeats a vote for the same id, so a second process on a copy of a disk got the vote with which the first had won. | A vote is repeated only for the process that has it. |
| Only the ledger remembered a term. Two writers on old disks entered it with no vote, and elected the third in it by a strong quorum, which needs no ledger. | A restarted writer casts no vote in the term that it enters. |

**Cost.** An election that meets a restart may take one more term.

A ballot that outlasts a voter's restart was [a third cause](ballot-outlasts-a-restart.md).

**Tests.** `TestAWriterThatRunsTwiceWinsNoTermTwice`, `TestATermThatOnlyTheLedgerRemembersIsNotWonAgain`; in Spin, `TestTheLeap`.
`TestALostVoteElectsNoSecondLeader` now hides the term from the restarted writer, to get past the new rule to the one that it tests.
