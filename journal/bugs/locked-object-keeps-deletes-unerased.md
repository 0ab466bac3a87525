# One locked object kept every delete from `erased`

**Found** at e50b777 by a tester (a model): `locked-object-keeps-every-delete-unerased`.

**How it showed.** The store refused to delete one key. No later delete in any table became `erased`, though its objects were gone.

**Cause.** The whole batch of a parked collection went to the back of the queue, and every erasure was compared with the one number at which that batch had begun.

**Fix.** From level 4, only the keys that the store names go back. A tombstone has its table, and an erasure waits only for such objects of the tables that it reached.
Going by when an object was buried would have been wrong: the input of an old merge holds the rows too. A locked orphan has no table, and so still holds up all. That is the truth, since it may hold any table's rows, and such a delete now says that it waits for the parked collection.

**Cost.** Each tombstone is longer by its table's name.

**Tests.** `TestAnObjectThatCannotBeDeletedHoldsUpOnlyTheErasuresOfItsTable`, `TestBatchDeleteReportsFailedKeys`, `TestAnOrphanThatCannotBeDeletedIsNamedAndHoldsUpErasures`.
