# A restore sealed no open job

**Found** by a tester (a model), on real processes. b27aac5c has it too.

**How it showed.** A proxy held up a rollup's upload. All writers were killed, and the cluster was restored. A turbine was then deleted, under a grace of 1 s, and the delete said `erased`.
The held upload got 200, so the turbine's sums were in the bucket again until the sweep took them. That happened with the disks kept, with the disks lost, and after going back. With a plain restart in place of the restore, it got 412.

**Cause.** A new leader seals the keys of the jobs that it finds open. A restore [closes every open job](held-sweep-loses-a-merge.md), so the first leader after it found none.

**Fix.** The restore seals the keys of the jobs that are open in the old cluster's last state, between the archive's fence and the head. A seal leaves an object that is already there alone, so an output that landed in a lost history stays.
A seal that fails is reported and ends no restore, since a denied folder must not block the last resort. A copy of the bucket gets no seals, since no old upload goes there.

**What stays.** A job whose key reached neither the archive nor a survivor's log cannot be sealed. On an idle cluster that lost every disk, a job of 1 s ago was unknown, and one of 6 s ago was sealed. Its upload is stopped only by the expiry of its signature, as a write's is, and the promises say so.
To close that, each upload of a job would have to wait for the archive, which adds a write to the bucket to every window's delay. That was not tried.

**Cost.** One request for each reserved key.

**Tests.** `TestTheBucketRefusesAnOldJobsUploadAfterARestore`, `TestARestoreKeepsWhatAnOldJobHasUploaded`, `TestARestoreThatCannotSealAKeySaysSoAndGoesOn`, and `TestTheBucketRefusesTheUploadOfAJobThatWasLostWithEveryDisk` for what stays.
