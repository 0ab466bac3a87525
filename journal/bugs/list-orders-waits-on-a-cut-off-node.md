# `ListOrders` for an index stayed on a node that was cut off

**Found** by a tester (a model), in the code. It was not shown on a cluster.

**How it showed.** By the code, the Go client waited until its deadline, though another node had the index.

**Cause.** The client did not know that this request waits for an index.

**Fix.** It now leaves such a node, as for the other reads.

**Cost.** None.

**Test.** `TestEveryRequestThatWaitsForAnIndexCanLeaveANodeThatLacksIt`.
