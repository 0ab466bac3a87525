# A restore lost the deletes and the holds of the last seconds

**Found** at e50b777 by a tester (a model): `restored-backup-loses-its-own-hold`. The manual had admitted it for deletes, and for those that 10,000 later orders have pushed out.

**How it showed.** Back up, stop, restore: the backup's objects were deleted with 7 days to run. A delete that had been answered came undone, unnamed.

**Cause.** A restore learnt of later orders only from a checkpoint. A hold is saved after the state that it keeps, so a backup never has its own.

**Fix.** Between saving and answering a delete, a drop, a hold or its release, a node puts a copy of the order under `_keelson/orders/`. A restore reads those that the newest state does not remember.

**Weighed.** To wait for a checkpoint would cost each backup and delete 3 s. To note the order before it is saved would leave a restore unable to tell it from one that was refused.

**A second fix.** At first a delete was confirmed even if the bucket took no copy, and a restore could then undo it. Now a delete or a drop gets an unknown outcome until its copy or a checkpoint
is there. A backup says that it has no copy. An earlier release leaves none, so the report still vouches only up to the checkpoint.

**Cost.** Each such order waits for one request to the bucket, for 2 s at most, and leaves some 200 bytes there for good. While the bucket is down, a delete is applied but not confirmed.

**Test.** `TestARestoreLearnsFromReceiptsWhatNoCheckpointHas`, `TestADeleteIsConfirmedOnlyOnceARestoreWouldKnowOfIt`. The model of points no longer excuses a delete that a restore forgets.
