# A leader led on though only its own uploads were not stored

**Found** by a developer (a model), in the journal and then in fake time.

**How it showed.** The leader's uploads failed after their condition was checked. It matched every trial, and the window never landed.

**Cause.** A trial's writes had a condition that cannot hold, and at most 1 MiB.

**Fix.** Once a rollup or a delete is parked, or has failed for 30 s, a trial stores as many zeros as each output has bytes, beside a fresh key, and deletes them. The pass says so, and the leader's trial does the same.
To hand over with no such evidence would send the lead round whenever all writers share the fault.

**Cost.** A trial can now add an object for a moment. It holds no row, no catalog can list it, and the sweep takes one that is left. A leader of an earlier release ignores such a pass.

**What it broke.** A second reader (a model) found that `chaos` took a follower's zeros for a rollup's output, and so reported a breach of P3 whenever a rollup had failed for long enough.
It now passes over an upload only if its key ends in `.trial` and it holds nothing but zeros.

**Tests.** `TestALeaderWhoseUploadsAloneAreNotStoredGivesWay`. `TestUploadsThatAreStoredForNoWriterMoveNothing` guards the lead, and `TestOnlyZerosUnderATrialsKeyAreNoOutput` the check.

**Three faults of this fix,** each found by a tester or a reader (models). A stand-in that was left passed for lost rows in `take-back`, and a restore now passes over it (`TestATrialsStandInIsNoUnlistedFile`).
Denied stand-ins in one table's folder made `status` say that all points fail, and a real upload now outweighs them (`TestUploadsThatWorkOutweighTrialsThatFail`). The check of the fence took one for an old term's output.
