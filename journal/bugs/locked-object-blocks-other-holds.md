# An object that could not be deleted blocked the objects of other backups

**Found** by a model's review of what deletes objects.

**How it showed.** In a test, two backups ended. One object of the first was locked, and those of the second stayed for good.

**Cause.** Only the first hold that had ended was ever collected.

**Fix.** Up to eight queues share a turn.

**Cost.** None.

**Test.** `TestAnObjectThatCannotBeDeletedBlocksNoOtherHold`.
