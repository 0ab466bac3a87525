# A removed writer voted again after a restore

**Found** by a tester (a model): `removed-writer-votes-after-a-restore`.

**How it showed.** Its host came back, and it joined as a fourth voter.

**Cause.** It set its directory aside like any writer of the old epoch, and took a new id.

**Fix.** It first looks for its removal in the epoch's first state, which has the old members.

**Cost.** Two requests. It does not cover a restore to before the removal, a second restore, or a damaged directory.

**Test.** `TestAWriterThatWasRemovedStaysOutOfTheRestoredCluster`.
