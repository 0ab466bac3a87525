# Unanswered changes left no room for GetStatus

**Found** by a model that read the code, and shown by the test below.

**How it showed.** Once changes waited on half as many connections as the node may open files, `GetStatus` was refused as `overloaded`. Changes pile up when the cluster cannot save, which is when an operator asks.

**Cause.** Reads left an eighth of the requests and of the busy connections to changes and `GetStatus`, but changes could take all of it.

**Fix.** Changes leave a 64th to `GetStatus`. It still has a bound, since a caller could otherwise use up the open files with it.

**Cost.** Changes are refused a 64th sooner.

**Test.** `TestChangesLeaveSomeConnectionsForGetStatus`.
