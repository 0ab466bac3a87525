# The end of a log segment cost a change a third sync

**Found** by a developer (a model), who played a script in other seeds.

**How it showed.** On disks of 3 s a sync, 6 seeds of 50 had a change with an unknown outcome after 10 s. At 2.4 s it was about 1 in 30.

**Cause.** A full segment was sealed by a sync of its own, before the next batch. Every writer's segment fills at about the same entry, so no quorum hid it.

**Fix.** A new mark says that the segment ends after one more batch. That is true whether or not the batch reaches the disk, so the two share a sync. It is written only once the directory is at level 6, which keeps older builds out.

**What was wrong at first.** The first version wrote the usual mark after that batch. No sync would have followed it, so a power cut could have spoiled the marks' page after the next segment had grown.
Without that mark, damage to the batch would pass for a torn write even after a clean stop. So the next segment now grows by a sector at once, which already meant that the one before it is sealed.

**Cost.** One more kind of mark. Below level 6 the third sync remains. It also remains for a segment that reaches twice its size before the next is ready.

**Tests.** `TestTheEndOfASegmentCostsNoSync`, `TestASharedSealLetsNoLossPassSilently`, and the tests of power cuts in both modes. `TestChangesAreConfirmedOnDisksThatTakeSeconds` has its 2.4 and 3 s back, in 70 seeds.
