# A restore lost the deletes and the holds of the last seconds

**Found** at e50b777 by a tester (a model): `restored-backup-loses-its-own-hold`. The manual had admitted it for deletes, and for those that 10,000 later orders have pushed out.

**How it showed.** Back up, stop, restore: the backup's objects were deleted with 7 days to run. A delete that had been answered came undone, unnamed.

**Cause.** A restore learnt of later orders only from a checkpoint. A hold is saved after the state that it keeps, so a backup never has its own.

**Fix.** Between saving and answering a delete, a drop, a hold or its release, a node puts a copy of the order under `_keelson/orders/`. A restore reads those that the newest state does not remember.

**Weighed.** To wait for a checkpoint would cost each backup and delete 3 s. To note the order before it is saved would leave a restore unable to tell it from one that was refused.

**What is left.** If the bucket does not take the copy, the order stands and only the next checkpoint has it. A backup says so. The report therefore still vouches only up to that checkpoint.

**Cost.** Each such order waits for one request to the bucket, for 2 s at most, and leaves some 200 bytes there for good.

**Test.** `TestARestoreLearnsFromReceiptsWhatNoCheckpointHas`. The model of points no longer excuses a delete that a restore forgets.
