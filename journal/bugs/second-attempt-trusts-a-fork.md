# A restore that was run again trusted a fork

**Found** by a tester (a model), in the code.

**How it showed.** In a test, the first attempt preferred the checkpoint to a backup of rolled-back disks that had not yet halted, and failed at its last write. The second restored that backup, without the checkpoint's files.

**Cause.** Only the head shows such a backup for a fork, and the first attempt had replaced it. A finished restore did the same to any later one.

**Fix.** A restore copies the head to `restores/EPOCH.json.head` before it replaces it, and judges a backup by the head of its own epoch.

**Weighed.** The checkpoint alone shows no fork that left after it. A field in the new head would be lost at the first gate.

**Cost.** One small object for each restore. A head that an earlier release replaced is gone.

**Test.** `TestAForkThatHasNotHaltedIsKnownToEveryAttempt`.
