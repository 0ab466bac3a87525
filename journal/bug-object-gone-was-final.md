# `object_gone` from one stale reader ended a query

**Found** by a tester (a model), by reading.

**How it showed.** In a test of the client, a query failed on its first node and never reached the second.

**Cause.** The client took the refusal for one that every node would give. It mostly means that this node is staler than the delete grace.

**Fix.** The client asks each of its nodes.

**Cost.** If the object is really lost, the query is tried once on each.

**Test.** `TestAnObjectThatIsGoneForOneNodeIsAskedOfTheNext`.
