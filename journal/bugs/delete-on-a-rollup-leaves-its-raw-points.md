# A delete on a rollup said `erased` while objects held its raw points

**Found** by a tester (a model), in two ways.

**How it showed.** A turbine was deleted from a rollup whose raw rows had expired, and the delete became `erased`. In one run a kept original still had all 50 of its points. In the other, a live raw file that lay across the retention's cutoff had all 360.

**Cause.** A delete went only upward from the table that it named. It is allowed on a rollup once no table below shows a row there, and that was taken for none being stored.

**Fix.** From level 6 the delete is also pending in each table below that has a file in its windows, so the leader rewrites that file before the delete is finished. Those rows were hidden already, so no answer changes, and a dry run does not list those tables.
A write that the delete has overtaken is refused as before, lest a delete on a rollup take raw rows that would have been shown.
The delete's record names its raw table, and the kept originals are matched by that. To refuse such deletes was the other choice, but it would have barred them for up to two days after each expiry.

**Cost.** Such a delete rewrites the raw files that lie across the cutoff, and counts among their table's pending deletes. It is not `erased` until the kept originals of its windows have been removed.

**Left.** Level 5 is frozen, so a delete from below level 6 still leaves both. To name its originals all the same would be unsafe: one that was live at the delete leaves the catalog later, when an undo or a backup may still need it.
The two tests below have twins that end in `AtLevel5`, which are expected to fail.

**Tests.** `TestADeleteFromARollupTakesItsExpiredPointsOutOfALiveFile`, `TestADeleteFromARollupWaitsForTheOriginalsOfItsWindows`.

**A gap.** A tester (a model) showed that such a delete became `erased` while the store refused to delete the object of an expired raw file. Only the undeleted objects of the tables that it reached counted against it. Those of the tables below its rollup now count too (`TestADeleteFromARollupWaitsForAnUndeletedObjectOfATableBelow`).

## The fix asked for an original that an undo needed

A tester (a model) showed that level 6 had that very hazard. A delete on a rollup leaves an original live if it keeps a cut window, or if a restore repeats it over raw rows that are back.
When a later mistake took that file out of the catalog, the old delete told the operator to delete the original at once. The undo and a backup then failed, and 114 points were lost.

An original was called free by the age of the delete. A delete on a rollup now names its originals only once the tombstone of each has been collected, which no undo and no backup outlasts.

**Cost.** While one of them is needed, the others are not named either. Such a delete can go from `erased` back to `removed` when an original that it left live leaves the catalog.

**Test.** `TestAnOldDeleteOnARollupAsksForNoOriginalThatAnUndoNeeds`.

**Since.** A delete now [records what it took](../delete-records.md), and the raise to level 7 does so for older ones. One from level 5 then becomes pending on the files below, and waits for the originals.
