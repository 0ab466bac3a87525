# A writer that returned late listed no lost commits

**Found** by a tester (a model): `late-writer-lists-no-unarchived-commits`.

**How it showed.** It had the only record of 50, and said that it could not tell.

**Cause.** It compared its log with the restored cluster's first state, which had been swept.

**Fix.** Without that state it lists every file that was added after the archive's end.

**Cost.** It then names no removals.

**Test.** `TestAWriterThatReturnsAfterTheSeedIsGoneStillListsItsCommits`.
