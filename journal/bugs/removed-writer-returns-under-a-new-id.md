# A removed writer voted again after its directory had started over

**Found** by a tester (a model): `removed-writer-returns-from-a-host-that-came-back-once`, and `removed-writer-votes-after-a-restore` with a damaged snapshot.

**How it showed.** Three voters became four with no word from the operator.

**Cause.** A removal retires an id. A directory that was replaced or damaged drew a new one, which nothing had retired.

**Fix.** A writer that is no member yet tells its peers the ids in its `set-aside/`. The newest that the roster knows decides whether it was removed. Those identities are on disk already, so no format changes, and no crash can lose the link.

**Cost.** None. A directory whose identity file cannot be read still counts as empty, and a leader of an earlier release ignores the ids.

**Test.** `TestARemovedWriterDoesNotReturnOnADirectoryThatHasStartedOver`.
