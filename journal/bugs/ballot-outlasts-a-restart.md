# A ballot that outlasted two restarts won a term twice

**Found** by Spin, when [the leap](term-won-twice.md) was modelled. It was left as a stated limit, with no test.

**How it showed.** Of three writers, C stands and is frozen. A votes for it, comes back on an old disk, and is cleared on B's word. B then does the same on A's word.
A and B elect a leader in C's term, through the ledger. C wakes with three votes, and leads that term too.

**Cause.** A restart learns of every term that has been won. It learned nothing of a ballot that was still open, of which only the candidate need know.

**Fix.** A restarted writer is *in doubt* until every voter has told it its term, and it casts no vote in those terms. So whoever votes in two ballots of one term is in doubt in the later one.
Two winners would share two such writers, so a candidate counts at most one vote in doubt. If it sees more, it leaps first, which ends their doubts. A pulse now has the term that is not yet on disk.

Spin broke the first two versions, and each break became a rule:

| Counterexample | Rule |
|---|---|
| A read the ledger just before its forgotten vote won there. It then vouched for the restarted winner, which did not read the ledger | A peer in doubt does not stand in for the ledger |
| The winner restarted too, and told A its term before it had heard the third writer | A peer's word ends no doubt until that peer has heard everybody |

**Not chosen.** Asking the voters again once the votes are in is simpler, and adds a round trip to every election, which P4 cannot spare on long links. Passing the boots of all peers along with each vote
does not cover a winner that takes the ledger after its voters have forgotten. A limit on a ballot's age would rest safety on clocks.

**A wrong guess.** A writer whose log was still behind first counted as in doubt, and was left out of the count that leads to a leap. It votes all the same, and 8 of 300 seeds never elected.

**A regression.** A handover campaigned with no leap, so among writers in doubt it lost its ballot, and often went by another writer. A tester (a model) found it: `transfer-among-writers-in-doubt`.
The successor now leaps too (`TestAHandoverAmongWritersInDoubtTakesOneBallot`).

**Cost.** If two writers restart while a third is away, the next election waits for one more sync, and the term jumps. A restart beside a peer in doubt waits for the bucket.
Writers of earlier releases report no doubt, so the rule is whole once all are upgraded. Spin checks it for three writers, two old disks and no change of voters.

**Tests.** `TestABallotThatOutlastsItsVotersWinsNoTermTwice`; in Spin `TestTheLeap`, which no longer assumes short ballots. With three restarts it takes minutes, so that bound is under `-wide`.
`TestTheLeapAmongShortBallots` keeps the earlier bounds.
`TestALostVoteElectsNoSecondLeader` hides the new field of the pulse, as it hid the term.
