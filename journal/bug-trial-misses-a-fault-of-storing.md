# A leader leads on though only its own uploads are not stored

**Found** by a developer (a model), in the journal and then in fake time. It is still open. It loses no data, `status` names the job, and `keelson transfer` ends it.

**How it shows.** The leader's uploads fail after their condition is checked, or only above 1 MiB. It matches every trial, and the window never lands.

**Cause.** A trial's writes have a condition that cannot hold, and at most 1 MiB.

**Tried, and undone.** Once work had failed five times or for 30 s, a trial stored as many zeros as each output had bytes, beside a fresh key, and deleted them. The lead then moved once, and not for a shared fault.
But followers now wrote objects that no term fences, and the check of P3 needed an exception for them. Testers (models) also found that zeros which were left passed for lost rows in `take-back`,
and that denied ones made `status` call a working bucket down. Both could be mended, but the old bug is the smaller harm.

To hand over with no such evidence would send the lead round whenever all writers share the fault.

**Tests.** `TestALeaderWhoseUploadsAloneAreNotStoredGivesWay` is expected to fail. `TestUploadsThatAreStoredForNoWriterMoveNothing` guards the lead against any later fix.
