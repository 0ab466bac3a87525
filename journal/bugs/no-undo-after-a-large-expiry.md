# After a large expiry, every undo was refused for memory

**Found** by a tester (a model): `no-undo-after-a-large-expiry`.

**How it showed.** A third of 10 million files expired on writers of 1,600 MiB. Each writer then refused the undo of a table of one file, and the grace ran on.

**Cause.** An undo reserved 200 bytes for every tombstone of the cluster, which was a guess. It did so before it took its lease, so a refusal did not count as an attempt.

**Measured** with 400,000 tombstones, as the growth of the live heap at the undo's switch, in bytes for each tombstone:

| The files left | Keys of 42 bytes | Keys of 138 bytes |
|---|---|---|
| before the redo's checkpoint | 2 | 1 |
| after it, in another table | 39 | 137 |
| after it, and they return | 105 | 432 |

The last row includes what the writer's own catalog gains, which is 65 and 258 bytes. Samples that were taken while the undo ran peaked at 48, 94 and 257 bytes for the short keys. Those also count what was allocated during each collection, so they are only upper bounds. With 50,000 files the fixed costs show, and the test finds 140 bytes for each, which the share for remembered ids covers there.

**Fix.** An undo reserves 128 bytes for each tombstone, and nothing for those from before its checkpoint. It reserves under its lease, and a refusal leaves the lease standing, as one for a lost bucket does. The refusal says to restart a writer with more memory, and to keep trying meanwhile.

**Cost.** Each refused attempt holds all deletion for up to 10 s, and from level 6 leaves every grace at least a minute.

**A second fix.** With long keys an undo held twice what it had reserved. The estimate now goes by the stored size of the newest tombstones: twice that for each file that has left, and four times for one of the order's own chain. It takes one more walk over the tombstones. A refusal now also [keeps the objects for a day](failed-undo-loses-its-objects.md).

**What is left.** The state knows only its last three checkpoints, so the undo of an order from before those still counts every tombstone. So does one that passes another undo. The estimate ignores the size of the files' meta. A dry run does not keep the grace. To wait for memory instead would hide the advice, and would not move on to a larger writer.

**Test.** `TestAnUndoThatIsRefusedForMemoryKeepsItsGrace`, `TestAnUndoReservesNothingForTombstonesFromBeforeItsCheckpoint`, `TestAnUndoHoldsNoMoreThanItReserves`, `TestAnUndoHoldsNoMoreThanItReservesForLongKeys` and `TestASmallUndoHoldsNoMoreThanItReservesBesideALargeDelete`.
