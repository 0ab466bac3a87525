# `object_gone` from one stale reader ended a query

**Found** by a tester (a model) by reading, and shown by another: `query-stays-on-a-reader-whose-objects-are-gone`.

**How it showed.** Every query failed on a reader that had been cut off for longer than the grace, and none reached the second.

**Cause.** The client took the refusal for one that every node would give. It mostly means that this node is staler than the delete grace.

**Fix.** The client asks each of its nodes, and so it does after `foreign_file`.

**Cost.** If the object is really lost, the query is tried once on each.

**Test.** `TestAnObjectThatIsGoneForOneNodeIsAskedOfTheNext`.
