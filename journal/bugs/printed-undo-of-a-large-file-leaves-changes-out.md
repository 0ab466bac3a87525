# The printed undo of a large policy file left changes out

**Found** by a tester (a model).

**How it showed.** Of 10,300 retentions the printed commands undid 10,000, and the rest were named with no index. Printing took minutes.

**Cause.** The command asked about each change by itself, and each answer walked the history, which has only the latest 10,000 orders.

**Fix.** It lists the history once, and asks singly only about what that lacks. A question about one index is now also answered from the orders that can still be undone.

**What is left.** `keelson history` lists only the latest 10,000 orders, so an older one is found only by its index.

**Test.** `TestAnOrderThatTheHistoryHasForgottenStillHasItsDeadline`.
