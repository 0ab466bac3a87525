# Transfers and removals were left in doubt

**Found** by a test on a busy machine (`TestTransferMovesTheLeadOnlyToAWriter`), and by a tester (a model) on long links. Both are in e50b777.

| How it showed | Cause | Fix |
|---|---|---|
| "The outcome is unknown: r1 is a reader" | The request was sent again after a change of feed or leader. Only the log's verdict covers an earlier attempt | The node that takes a transfer checks the name against the roster, after a confirmed read, and sends nothing |
| With a round trip of 0.6 s or more, a transfer was made and answered "outcome unknown" | Any request gave up after 1.5 s with no leader, which is less than the election that it had begun | An order that can no longer be refused waits as long as for any answer |
| From 0.75 s, a removal through a follower was refused for lack of a majority | Its first step is a read, which takes two round trips and had 1.5 s | While there is a leader, a read gets those two on top |

**Left as it is.** A refusal that goes by who is up ("would be no majority", "is down") is still "unknown" after an earlier attempt. That is the truth: the attempt may lie in a paused
writer's socket, and be carried out once the missing voter is back. Calling the leader's refusal a verdict was considered, and would be a lie there.
At a round trip of 1.4 s the leader's removal outlasts its request, which the client then repeats.

**Cost.** If the majority goes while an order is on its way, its "unknown" comes after 5 s (14 s through a reader), not 1.5 s.

**Tests.** `TestATransferToNoWriterIsRefusedThoughItsWayChanges`, `TestAnOrderThatMovesTheLeadIsConfirmedOnLongLinks`.
