# A leader leads on though only its own uploads are not stored

**Found** by a developer (a model), in the journal and then in fake time. It is fixed for uploads of over 1 MiB, and the rest is a known issue. It loses no data, `status` names the job, and `keelson transfer` ends it.

**How it shows.** The leader's uploads fail after their condition is checked, or only above 1 MiB. It matches every trial, and the window never lands.

**Cause.** A trial's writes have a condition that cannot hold, and at most 1 MiB.

**Tried, and undone.** Once work had failed five times or for 30 s, a trial stored as many zeros as each output had bytes, beside a fresh key, and deleted them. The lead then moved once, and not for a shared fault.
But followers now wrote objects that no term fences, and the check of P3 needed an exception for them. Testers (models) also found that zeros which were left passed for lost rows in `take-back`,
and that denied ones made `status` call a working bucket down. Both could be mended, but the old bug is the smaller harm.

To hand over with no such evidence would send the lead round whenever all writers share the fault.

Until a follower stores an object beside the job's key, or leads, a fault of the leader and one of all writers look the same. So each fix must give up one of two promises. These were weighed later, and not built:

| Idea | Why not |
|---|---|
| A follower seals the failed job's key | It needs the same exception in the check of P3. It also shows one write of no bytes, which rules out neither luck nor a fault of large bodies. |
| A trial creates a key that exists | It would pass the test, whose fault strikes every create. A real store refuses it before it stores anything. |
| The followers' own uploads of points are the evidence | It would be a new rule of the lead, and says nothing where they get no points, or where the fault is in a rollup's folder. |

**What was built.** The faults that strike one node go by its route or by length: a proxy's limit, or a link that drops full packets. So a trial now stores the zeros of a long output under the
node's own scratch prefix, which the check of P3, `take-back` and `status` already leave alone. What is left is a fault of one node, in one folder, after the condition, and we know of no store that has it.

Trials have since [ceased to run jobs](../trials.md). They now store one object of just over 1 MiB, and only after uploads have failed in two attempts, or a long one has been silent for 6 s.

**Tests.** `TestALeaderWhoseLongUploadsAloneFailGivesWay`. `TestALeaderWhoseUploadsAloneAreNotStoredGivesWay` is expected to fail, and `TestUploadsThatAreStoredForNoWriterMoveNothing` guards the lead.
